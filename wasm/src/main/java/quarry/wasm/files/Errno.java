package quarry.wasm.files;

/** Ends a system call with one of WASI's error numbers, which the program may handle. */
public final class Errno extends RuntimeException {
  private static final long serialVersionUID = 1;

  public static final int BAD_DESCRIPTOR = 8;
  public static final int EXISTS = 20;
  public static final int INVALID = 28;
  public static final int IS_FOLDER = 31;
  public static final int NAME_TOO_LONG = 37;
  public static final int NO_ENTRY = 44;
  public static final int NO_FOLDER = 54;
  public static final int NOT_EMPTY = 55;
  public static final int UNSUPPORTED = 58;
  public static final int READ_ONLY = 69;
  public static final int CANNOT_SEEK = 70;

  final int number;

  public Errno(int number) {
    super(null, null, false, false);
    this.number = number;
  }

  public static void unless(boolean condition, int number) {
    if (!condition) {
      throw new Errno(number);
    }
  }
}
