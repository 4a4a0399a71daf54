package quarry.wasm.machine;

/** A module's code cannot go on. Translated code throws what the factories give. */
public final class Trap extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public Trap(String message) {
    super(message);
  }

  /** The trap that an exception from translated code stands for. Any other is thrown again. */
  public static Trap of(RuntimeException thrown) {
    Trap trap =
        switch (thrown) {
          case Trap itself -> itself;
          case IndexOutOfBoundsException _ -> outOfBounds();
          case ArithmeticException _ -> new Trap("division by zero");
          default -> throw thrown;
        };
    trap.setStackTrace(thrown.getStackTrace());
    return trap;
  }

  public static Trap outOfBounds() {
    return new Trap("an access outside the memory, by a null or wild pointer or a full stack");
  }

  public static Trap unreachable() {
    return new Trap("abort, a failed assertion or unreachable code");
  }

  public static Trap badPointer() {
    return new Trap("a call through a pointer that is null, or of another type");
  }

  public static Trap tooDeep() {
    return new Trap("calls are nested too deep");
  }
}
