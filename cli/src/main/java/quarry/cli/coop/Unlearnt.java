package quarry.cli.coop;

import picocli.CommandLine.Option;

/**
 * Each option gains a way on when something is gone for good. They are off because what was not
 * learnt from the grid is undone (journal/one-path-for-the-operator.md).
 */
final class Unlearnt {
  @Option(
      names = "--few-peers",
      description = "Go on though few peers answer. What only the others know may be undone.")
  boolean peers;

  @Option(
      names = "--drop-renewals",
      description = "Go on though the grid's renewals cannot be read. They may be withdrawn.")
  boolean renewals;
}
