package quarry.runtime.sandbox;

/**
 * Gives objects their identity hash codes, which each task counts up anew. So an object that plain
 * Java has once and tasks have a copy each, such as a memo's, has another code in each task. That
 * does a hash table no harm, but a task fails if it asks for the code or its text, other than to
 * print that. {@link HashSites} writes the calls.
 *
 * <p>An object keeps a number: its code, or 0 until it has one, with the sign set if tasks may have
 * copies of it.
 */
public final class IdentityHashes {
  private static final int COPIED = Integer.MIN_VALUE;

  private IdentityHashes() {}

  /** For rewritten code: the number of a new object, which may be of a class that travels. */
  public static int ofNewObject(boolean travels) {
    return (travels || Misses.depthHere() > 0) && !Statics.isInitialising() ? COPIED : 0;
  }

  /** For rewritten code: the code is needed, and the number is not positive. Gives the new one. */
  public static int needed(int number) {
    Meter meter = Meter.current();
    if (number < 0
        && meter.hashesAskedFor > 0
        && !meter.isPrinting
        && !Statics.own(meter).isBlamed()) {
      Statics.own(meter)
          .blame(
              Guards.here()
                  + " shows the identity hash code of an object of which each task has its own copy,"
                  + " since a static memo table or a field that is set on first use made it, or since"
                  + " it can travel: give its class a hashCode and a toString, or make it in an"
                  + " initialiser");
    }
    return number == 0 || number == COPIED ? number | meter.nextHash() : number;
  }

  /** For rewritten code, and for texts: the job asks for a hash code, other than for a table. */
  public static void asking() {
    Meter.current().hashesAskedFor++;
  }

  /** For rewritten code: precedes and follows a call whose text is only printed. */
  public static void printing(boolean begins) {
    Meter.current().isPrinting = begins;
  }

  /**
   * For rewritten code, and for texts: it has got the code. After a throw, all of the task's later
   * codes count as asked for.
   */
  public static void asked() {
    Meter.current().hashesAskedFor--;
  }
}
