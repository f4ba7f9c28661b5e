import java.nio.charset.StandardCharsets;

/** A worker that pays for each trip once. A job is a trip's stops, with commas between them. */
public final class Worker {
  private static final long CENTS_FOR_A_LEG = 250;
  private static final long[] NONE = {};

  private Worker() {}

  public static void main(String[] arguments) throws Perdure.CallException {
    int trips = Perdure.call(Perdure.attach("queue-0"), Perdure.OPEN_QUEUE, NONE, "trips").opened();
    int ledger = Perdure.attach("ledger-0");
    while (true) { // No retries, no request IDs, no recovery code.
      Perdure.upgradePoint();
      Perdure.Reply job = Perdure.call(trips, Perdure.TAKE_WAIT, NONE);
      long id = job.numbers()[0];
      long[] taken = {id, 0, job.numbers()[1]};
      String stops = new String(job.strings().get(0), StandardCharsets.UTF_8);

      long[] cents = {stops.chars().filter(letter -> letter == ',').count() * CENTS_FOR_A_LEG};
      Perdure.Reply paid;
      try {
        paid = Perdure.call(ledger, Perdure.TRANSFER, cents, "customer", "carrier", "trip " + id);
      } catch (Perdure.CallException refusal) {
        if (refusal.errno != Perdure.EDQUOT && refusal.errno != Perdure.EINVAL) throw refusal;
        Perdure.call(trips, Perdure.SET_ASIDE, taken, refusal.getMessage());
        continue;
      }
      Perdure.call(trips, Perdure.ACK, taken, "entry " + paid.numbers()[0]);
    }
  }
}
