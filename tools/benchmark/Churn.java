import java.util.Random;

/** Keeps replacing the arrays of a heap of 300 MB, and prints the time of day ten times a second. */
public class Churn {
  public static void main(String[] arguments) {
    Random random = new Random(1);
    int[][] routes = new int[75_000][];
    for (long count = 0, printedAt = 0;; ++count) {
      int[] route = new int[1000];
      for (int stop = 0; stop < route.length; ++stop) route[stop] = random.nextInt(4096);
      routes[count < routes.length ? (int) count : random.nextInt(routes.length)] = route;
      if (count % 100 != 0 || count < routes.length) continue;
      long now = System.currentTimeMillis();
      if (now - printedAt < 100) continue;
      System.out.println(now / 1000 + String.format(".%03d", now % 1000));
      printedAt = now;
    }
  }
}
