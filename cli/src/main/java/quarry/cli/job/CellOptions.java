package quarry.cli.job;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.cli.Problem;

/** The options that say how the cells of a sweep's table are written, in place of what it shows. */
final class CellOptions {
  @Option(
      names = "--decimal",
      paramLabel = "MARK",
      description =
          "The table's decimal mark: . or , (default: a point, unless it has decimal commas).")
  private @Nullable String decimal;

  @Option(
      names = "--apostrophes",
      paramLabel = "keep|drop",
      description =
          "Whether the apostrophe in a cell such as '-ve is text (default: drop in a sweep's output).")
  private @Nullable String apostrophes;

  Decimals.@Nullable Mark mark() {
    return switch (decimal) {
      case null -> null;
      case "." -> Decimals.Mark.POINT;
      case "," -> Decimals.Mark.COMMA;
      default -> throw Problem.usage("--decimal takes . or ,");
    };
  }

  /** Null if the option is not given. */
  @Nullable Boolean dropsApostrophes() {
    return switch (apostrophes) {
      case null -> null;
      case "keep" -> false;
      case "drop" -> true;
      default -> throw Problem.usage("--apostrophes takes keep or drop");
    };
  }
}
