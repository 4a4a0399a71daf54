package quarry.cli.job;

import quarry.runtime.sandbox.support.Parameter;

/** What a job takes from a column of a sweep's table. */
enum Column {
  UNREAD,
  /** An argument of a WebAssembly job, whose type nobody knows. */
  ARGUMENT,
  /** A string or a character, or a list of anything but numbers. */
  TEXT,
  /** An enum or a boolean. */
  CHOICE,
  WHOLE,
  FRACTION,
  WHOLES,
  FRACTIONS;

  static Column of(Parameter parameter) {
    return switch (parameter.kind()) {
      case TEXT -> TEXT;
      case CHOICE -> parameter.isList() ? TEXT : CHOICE;
      case WHOLE -> parameter.isList() ? WHOLES : WHOLE;
      case FRACTION -> parameter.isList() ? FRACTIONS : FRACTION;
    };
  }

  boolean isNumber() {
    return this == WHOLE || this == FRACTION;
  }

  boolean isListOfNumbers() {
    return this == WHOLES || this == FRACTIONS;
  }

  boolean mayBeBlank() {
    return this == UNREAD || this == TEXT || isListOfNumbers();
  }
}
