package quarry.wasm.binary;

import java.util.List;

/** The type of a function or a block. */
public record Signature(List<Type> params, List<Type> results) {
  public static final Signature EMPTY = of(">");

  /** From the JVM's letters: {@code IJ>D} takes an i32 and an i64, and gives an f64. */
  public static Signature of(String letters) {
    int arrow = letters.indexOf('>');
    return new Signature(types(letters.substring(0, arrow)), types(letters.substring(arrow + 1)));
  }

  private static List<Type> types(String letters) {
    return letters.chars().mapToObj(Type::of).toList();
  }
}
