package quarry.runtime.job;

import java.util.List;
import quarry.runtime.codec.Titles;
import quarry.runtime.sandbox.support.Parameter;
import quarry.wire.WordForm;

/**
 * The arguments of one root task, as text.
 *
 * @param names the parameter of each. If there are none, they go in order
 * @param forms what their sender knows of each. It may be shorter than the texts
 */
record Words(List<String> names, List<String> texts, List<WordForm> forms) {
  static final int MAX_ECHOED_CHARS = 200;

  static Words inOrder(List<String> texts, List<WordForm> forms) {
    return new Words(List.of(), texts, forms);
  }

  /** Holds each word against its parameter. Whoever parses them says if there are too many. */
  void requireForms(List<Parameter> all, String job) throws RefusedJob {
    List<Parameter> given =
        names.isEmpty() ? all : all.stream().filter(it -> names.contains(it.name())).toList();
    for (int i = 0; i < Math.min(given.size(), forms.size()); i++) {
      try {
        requireForm(texts.get(i), forms.get(i), given.get(i));
      } catch (RefusedJob e) {
        throw new RefusedJob(job + "'s parameter " + given.get(i).name() + " " + e.getMessage());
      }
    }
  }

  /**
   * Nothing but text becomes text, and only a list is taken for one. Text may still spell a number
   * or a list of them, as it does on a command line.
   */
  static void requireForm(String word, WordForm form, Parameter parameter) throws RefusedJob {
    boolean isList = parameter.isList();
    boolean isText = parameter.kind() == Parameter.Kind.TEXT;
    String given =
        switch (form) {
          case ANY_WORD, UNRECOGNIZED -> "";
          case TEXT_WORD -> isList && isText ? "the single text \"%s\"" : "";
          case NUMBER_WORD, DECIMAL_WORD -> isList || isText ? "the number or boolean %s" : "";
          case TEXTS_WORD -> isList ? "" : "the list [%s]";
          case LIST_WORD -> isList && (!isText || word.isEmpty()) ? "" : "the list [%s]";
        };
    if (!given.isEmpty()) {
      String single = isText ? "text" : "a single value";
      throw new RefusedJob(
          "must be %s, and not %s"
              .formatted(
                  isList ? (isText ? "a list of texts" : "a list") : single,
                  given.replace("%s", Titles.clip(word, MAX_ECHOED_CHARS))));
    }
  }
}
