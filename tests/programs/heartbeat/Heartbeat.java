// See heartbeat.cc. Its workers also make garbage, and fault on null references.

import java.io.FileOutputStream;

public class Heartbeat {
  static volatile long rounds;

  static void work(int words) {
    final long[] heap = new long[words];
    final long[][] recent = new long[1024][];
    for (long x = 88172645463325252L; ; rounds++) {
      for (int i = 0; i < 200; i++) {
        x ^= x << 13;
        x ^= x >>> 7;
        x ^= x << 17;
      }
      final int slot = (int) x & 1023;
      try {
        heap[(int) ((x >>> 11) % words)] = recent[slot][0];
      } catch (NullPointerException empty) {
        heap[0]++;
      }
      recent[slot] = x >>> 46 == 0 ? null : new long[] {x};
    }
  }

  public static void main(String[] arguments) throws Exception {
    final int workers = Integer.parseInt(arguments[1]);
    for (int i = 0; i < workers; i++)
      new Thread(() -> work((Integer.parseInt(arguments[0]) << 17) / workers)).start();
    final var journal = new FileOutputStream("/perdure/journal/beats", true);
    for (long hash = 0; ; ) {
      Thread.sleep(20);
      final long start = System.nanoTime();
      journal.write("beat\n".getBytes());
      journal.getFD().sync();
      final long took = System.nanoTime() - start;
      final long count = rounds;
      hash = (hash * 31 + count) % 1_000_000_007;
      System.out.println(count + " " + hash + " " + took / 1000);
    }
  }
}
