import com.sun.jna.Library;
import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.Pointer;
import com.sun.jna.Structure;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** The calls of libperdure.so, for Java. perdure/ops.h says what each operation takes and gives. */
public final class Perdure {
  public static final int OPEN_QUEUE = 0x200;
  public static final int TAKE_WAIT = 0x20203;
  public static final int ACK = 0x204;
  public static final int SET_ASIDE = 0x209;
  public static final int TRANSFER = 0x301;

  public static final int EINVAL = 22;
  public static final int EDQUOT = 122;
  private static final int ERANGE = 34;

  private static final int NUMBERS_MAX = 16;
  private static final int STRINGS_MAX = 4;
  private static final int USUAL_REPLY_BYTES = 4096;
  private static final Functions library = Native.load("perdure", Functions.class);

  /** The outcome of a call that has succeeded. */
  public record Reply(long[] numbers, List<byte[]> strings, int opened) {}

  /** A call has failed with this errno value. */
  public static final class CallException extends IOException {
    private static final long serialVersionUID = 1;
    public final int errno;

    CallException(int errno, String message) {
      super(message + " (errno " + errno + ")");
      this.errno = errno;
    }
  }

  private Perdure() {}

  /** Opens the root of a granted server. */
  public static int attach(String server) throws CallException {
    int handle = library.perdure_attach(server);
    if (handle < 0) throw new CallException(-handle, "cannot attach to " + server);
    return handle;
  }

  /** Lets another program take this one's place here. */
  public static void upgradePoint() {
    library.perdure_upgrade_point();
  }

  /** Makes one call, and waits for its outcome. */
  public static Reply call(int handle, int code, long[] numbers, String... strings)
      throws CallException {
    Request request = new Request();
    request.handle = handle;
    request.code = code;
    request.numberCount = numbers.length;
    request.stringCount = strings.length;
    System.arraycopy(numbers, 0, request.numbers, 0, numbers.length);
    for (int index = 0; index < strings.length; index++) request.strings[index].set(strings[index]);

    Result result = new Result();
    Memory buffer = new Memory(USUAL_REPLY_BYTES);
    try {
      int status = library.perdure_call(request, result, buffer, buffer.size());
      if (status == -ERANGE) {
        buffer.close();
        buffer = new Memory(result.message.size);
        status = library.perdure_finish(result.call, 0, result, buffer, buffer.size());
      }
      if (status < 0) throw new CallException(-status, "the call was refused");
      if (result.error != 0) {
        String message = new String(result.message.get(), StandardCharsets.UTF_8);
        throw new CallException(result.error, message);
      }
      return new Reply(
          Arrays.copyOf(result.numbers, result.numberCount),
          Arrays.stream(result.strings, 0, result.stringCount).map(Bytes::get).toList(),
          result.opened);
    } finally {
      buffer.close();
      // Its strings are freed once it is collected.
      Reference.reachabilityFence(request);
    }
  }

  // The rest is perdure/perdure.h, as JNA sees it.

  interface Functions extends Library {
    int perdure_attach(String server);

    int perdure_call(Request request, Result result, Pointer buffer, long size);

    int perdure_finish(long call, long timeoutNs, Result result, Pointer buffer, long size);

    int perdure_upgrade_point();
  }

  @Structure.FieldOrder({"data", "size"})
  public static final class Bytes extends Structure {
    public Pointer data;
    public long size;

    static Bytes[] strings() {
      Bytes[] strings = new Bytes[STRINGS_MAX];
      Arrays.setAll(strings, index -> new Bytes());
      return strings;
    }

    void set(String text) {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      size = bytes.length;
      if (size == 0) return;
      data = new Memory(size);
      data.write(0, bytes, 0, bytes.length);
    }

    byte[] get() {
      return size == 0 ? new byte[0] : data.getByteArray(0, (int) size);
    }
  }

  @Structure.FieldOrder({"handle", "code", "numberCount", "stringCount", "numbers", "strings",
                         "tag", "leaseToken", "timeoutNs"})
  public static final class Request extends Structure {
    public int handle;
    public int code;
    public int numberCount;
    public int stringCount;
    public long[] numbers = new long[NUMBERS_MAX];
    public Bytes[] strings = Bytes.strings();
    public Bytes tag;
    public long leaseToken;
    public long timeoutNs;
  }

  @Structure.FieldOrder({"call", "error", "flags", "opened", "numberCount", "stringCount",
                         "numbers", "strings", "message"})
  public static final class Result extends Structure {
    public long call;
    public int error;
    public int flags;
    public int opened;
    public int numberCount;
    public int stringCount;
    public long[] numbers = new long[NUMBERS_MAX];
    public Bytes[] strings = Bytes.strings();
    public Bytes message;
  }
}
