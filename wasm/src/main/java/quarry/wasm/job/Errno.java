package quarry.wasm.job;

/** Ends a system call with one of WASI's error numbers, which the program may handle. */
final class Errno extends RuntimeException {
  private static final long serialVersionUID = 1;

  static final int BAD_DESCRIPTOR = 8;
  static final int EXISTS = 20;
  static final int INVALID = 28;
  static final int IS_FOLDER = 31;
  static final int TOO_MANY_OPEN = 33;
  static final int NAME_TOO_LONG = 37;
  static final int NO_ENTRY = 44;
  static final int NO_FOLDER = 54;
  static final int NOT_EMPTY = 55;

  final int number;

  Errno(int number) {
    super(null, null, false, false);
    this.number = number;
  }

  static void unless(boolean condition, int number) {
    if (!condition) {
      throw new Errno(number);
    }
  }
}
