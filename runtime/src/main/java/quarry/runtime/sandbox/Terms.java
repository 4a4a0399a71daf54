package quarry.runtime.sandbox;

import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the values on one way through a method, so that two with one number are equal. Unlike
 * {@link Formulas}, it works out what follows from constants.
 */
final class Terms {
  /** What is known of a value beyond how it is made. */
  enum Sort {
    /** It differs from every other constant. */
    CONSTANT,
    /** It is 0 or 1. */
    FLAG,
    /** What an entry held before the miss. */
    OLD,
    OTHER
  }

  /** Whether a map has the entry that is its part. */
  static final String HAS = "has";

  /** An entry, or else the second part. */
  static final String OR_ELSE = "or else";

  /** {@code site} tells new objects apart, and is -1 for any other value. */
  private record Term(Object what, List<Integer> parts, Sort sort, int site) {}

  private final List<Term> terms = new ArrayList<>();
  private final List<Set<String>> olds = new ArrayList<>();
  private final Map<Term, Integer> numbers = new HashMap<>();

  /** Later terms have this number or a higher one. */
  int count() {
    return terms.size();
  }

  /** Whole numbers are given as {@code Long}. */
  int constant(Object value) {
    return number(new Term(value, List.of(), Sort.CONSTANT, -1));
  }

  int flag(boolean value) {
    return constant(value ? 1L : 0L);
  }

  int unknown(Object name, Sort sort) {
    return number(new Term(name, List.of(), sort, -1));
  }

  int created(String what, List<Integer> parts, int site) {
    return number(new Term(what, List.copyOf(parts), Sort.OTHER, site));
  }

  /** {@code what} is an opcode, or a relation: EQ, LT or GT. */
  int of(String what, List<Integer> parts, Sort sort) {
    Integer known = parts.isEmpty() ? null : fold(what, parts.getFirst(), parts.getLast());
    return known != null ? known : number(new Term(what, List.copyOf(parts), sort, -1));
  }

  private @Nullable Integer fold(String what, int first, int last) {
    if (what.equals(HAS) || what.equals(OR_ELSE)) {
      return is(first, Sort.OLD) ? null : Integer.valueOf(what.equals(HAS) ? flag(true) : first);
    } else if (what.equals("EQ")
        && (first == last || (is(first, Sort.CONSTANT) && is(last, Sort.CONSTANT)))) {
      return flag(first == last);
    } else if (terms.get(first).what instanceof Long a && terms.get(last).what instanceof Long b) {
      return switch (what) {
        case "LT" -> flag(a < b);
        case "GT" -> flag(a > b);
        case "LCMP" -> constant((long) Long.compare(a, b));
        case "I2B", "I2S", "I2L", "L2I" -> a == a.byteValue() ? Integer.valueOf(first) : null;
        default -> null;
      };
    }
    return null;
  }

  boolean is(int term, Sort sort) {
    return terms.get(term).sort == sort;
  }

  /** The whole number or null with which a condition compares that entry for equality, if any. */
  @Nullable Integer markSought(int condition, int entry) {
    Term test = terms.get(condition);
    if (!test.what.equals("EQ")) {
      return null;
    }
    Term first = terms.get(test.parts.getFirst());
    List<Integer> sides = first.what.equals("LCMP") ? first.parts : test.parts;
    Object mark = valueOf(sides.getLast());
    return sides.getFirst() == entry && (mark instanceof Long || mark.equals(ConstantDescs.NULL))
        ? sides.getLast()
        : null;
  }

  /** Whether the one is a part of the other, at most three deep. */
  boolean contains(int whole, int part) {
    List<Integer> level = List.of(whole);
    for (int depth = 0; depth < 3 && !level.contains(part); depth++) {
      level = level.stream().flatMap(it -> terms.get(it).parts.stream()).toList();
    }
    return level.contains(part) && !is(part, Sort.CONSTANT);
  }

  Object valueOf(int constant) {
    return terms.get(constant).what;
  }

  /** The entries whose old contents it depends on. */
  Set<String> oldsIn(int term) {
    return olds.get(term);
  }

  /**
   * The term with some parts replaced.
   *
   * @param done has the replacements, and gains what follows from them
   * @return -1 if it rests on an unknown that is lost
   */
  int replace(int number, Map<Integer, Integer> done, IntPredicate isLost) {
    Integer known = done.get(number);
    Term term = terms.get(number);
    if (known != null) {
      return known;
    } else if (term.parts.isEmpty()) {
      return isLost.test(number) ? -1 : number;
    }
    List<Integer> parts = term.parts.stream().map(it -> replace(it, done, isLost)).toList();
    int replaced =
        parts.contains(-1)
            ? -1
            : term.site >= 0
                ? created(term.what.toString(), parts, term.site)
                : of(term.what.toString(), parts, term.sort);
    done.put(number, replaced);
    return replaced;
  }

  /** Whether they are equal, or the first is a new object from such a site, made as the other. */
  boolean match(int first, int second, IntPredicate sites) {
    Term one = terms.get(first);
    Term other = terms.get(second);
    return first == second
        || (!one.parts.isEmpty()
            && one.what.equals(other.what)
            && one.parts.size() == other.parts.size()
            && (one.site == other.site || (one.site >= 0 && sites.test(one.site)))
            && IntStream.range(0, one.parts.size())
                .allMatch(i -> match(one.parts.get(i), other.parts.get(i), sites)));
  }

  private int number(Term term) {
    return numbers.computeIfAbsent(
        term,
        _ -> {
          Set<String> within = new TreeSet<>();
          term.parts.forEach(part -> within.addAll(olds.get(part)));
          olds.add(term.sort == Sort.OLD ? Set.of(term.what.toString()) : within);
          terms.add(term);
          return terms.size() - 1;
        });
  }
}
