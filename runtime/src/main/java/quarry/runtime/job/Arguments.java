package quarry.runtime.job;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.attribute.MethodParameterInfo;
import java.lang.classfile.constantpool.Utf8Entry;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import quarry.api.Task;
import quarry.runtime.codec.Titles;
import quarry.runtime.sandbox.support.Parameter;
import quarry.wire.WordForm;

/** Makes a job's root task from the words on a command line. */
final class Arguments {
  private static final int MAX_DIGITS = 100_000;

  /** With this many digits, 1.152921504606847e18 is more likely a double that was cut in print. */
  private static final int PRINTED_DOUBLE_DIGITS = 13;

  private static final Pattern UNDERSCORES = Pattern.compile("(?<=\\p{XDigit})_+(?=\\p{XDigit})");
  private static final Pattern HEXADECIMAL = Pattern.compile("[-+]?0[xX]\\p{XDigit}+");

  /** R and NumPy write these, where Java writes NaN and Infinity. */
  private static final Pattern NOT_FINITE = Pattern.compile("(?i)[-+]?(nan|inf|infinity)");

  /** Java's own parser also takes 7d and 72F, which people write for days and degrees. */
  private static final Pattern REAL =
      Pattern.compile(
          "[-+]?(NaN|Infinity|(\\d++\\.?\\d*+|\\.\\d+)([eE][-+]?\\d+)?|0[xX][\\p{XDigit}.]+[pP][-+]?\\d+)");

  private static final Pattern NOT_ZERO =
      Pattern.compile("[-+]?([0.]*+[1-9]|0[xX][0.]*+\\p{XDigit}).*");

  private record Named(String name, Type type) {
    Parameter parameter() {
      Class<?> element = Overloads.elementOf(type);
      return Parameter.of(name, element, !element.equals(type));
    }
  }

  /** The jar's own root class. The sandbox's copy lacks the names of constructors' parameters. */
  private final ClassModel original;

  private final Class<?> main;
  private final List<Constructor<?>> constructors;
  private final List<RecordComponent> components;

  /** A sweep asks for them a million times. */
  private final Map<Constructor<?>, List<Named>> knownParameters = new HashMap<>();

  Arguments(Class<?> main, byte[] jar) throws RefusedJob {
    if (!main.isRecord() || !Task.class.isAssignableFrom(main)) {
      throw new RefusedJob(main.getName() + " must be a record that implements quarry.api.Task");
    }
    constructors =
        Arrays.stream(main.getDeclaredConstructors())
            .filter(c -> isCanonical(c) || Arrays.asList(main.getConstructors()).contains(c))
            .filter(c -> !c.isSynthetic())
            .sorted(
                Comparator.<Constructor<?>>comparingInt(Constructor::getParameterCount)
                    .thenComparing(c -> !isCanonical(c))
                    .thenComparing(Constructor::toString))
            .toList();
    this.main = main;
    components = List.of(main.getRecordComponents());
    original = ClassFile.of().parse(Objects.requireNonNull(JobJar.read(jar).find(main.getName())));
  }

  static Object construct(Class<?> main, byte[] jar, List<String> args) throws RefusedJob {
    return new Arguments(main, jar).construct(args, List.of());
  }

  List<Parameter> components() {
    return components.stream()
        .map(it -> new Named(it.getName(), it.getGenericType()).parameter())
        .toList();
  }

  /** Takes a word for each of the record's components, and tries no other constructor. */
  Object constructFromComponents(List<String> words, List<WordForm> forms) throws RefusedJob {
    // Of those with so many parameters, the canonical one is sorted first.
    Constructor<?> canonical =
        constructors.stream()
            .filter(it -> it.getParameterCount() == components.size())
            .findFirst()
            .orElseThrow();
    return call(canonical, values(canonical, words, forms));
  }

  /** Calls a public constructor that the words fit, as {@link Overloads} chooses. */
  Object construct(List<String> args, List<WordForm> forms) throws RefusedJob {
    return constructFromFields(args, forms, List.of());
  }

  /** The same, for words of which the first have names. */
  Object constructFromFields(List<String> args, List<WordForm> forms, List<String> fields)
      throws RefusedJob {
    List<RefusedJob> misfits = new ArrayList<>();
    Map<Constructor<?>, Object[]> fitting = new LinkedHashMap<>();
    for (Constructor<?> constructor : constructors) {
      if (constructor.getParameterCount() == args.size()) {
        try {
          fitting.put(constructor, values(constructor, args, forms));
        } catch (RefusedJob misfit) {
          misfits.add(misfit);
        }
      }
    }
    if (!fitting.isEmpty()) {
      Constructor<?> chosen = Overloads.choose(List.copyOf(fitting.keySet()), args, forms);
      requireInPlace(fields, chosen);
      return call(chosen, Objects.requireNonNull(fitting.get(chosen)));
    } else if (!misfits.isEmpty()) {
      throw new RefusedJob(
          misfits.stream().map(Arguments::reason).collect(Collectors.joining("; or ")));
    }
    throw new RefusedJob(
        main.getSimpleName()
            + " takes "
            + constructors.stream().map(this::usage).collect(Collectors.joining(", or "))
            + "; it was given "
            + args.size()
            + (args.size() == 1 ? " argument" : " arguments")
            + " after --"
            + (args.isEmpty()
                ? ""
                : ": " + Titles.clip(String.join(" ", args), Words.MAX_ECHOED_CHARS)));
  }

  private void requireInPlace(List<String> fields, Constructor<?> chosen) throws RefusedJob {
    List<Named> parameters = knownParameters.computeIfAbsent(chosen, this::parameters);
    for (int i = 0; i < fields.size(); i++) {
      String field = fields.get(i);
      String parameter = parameters.get(i).name;
      if (!Sweep.names(field, parameter)
          && parameters.stream().anyMatch(it -> Sweep.names(field, it.name))) {
        throw new RefusedJob(
            "the field %s would go to %s's parameter %s: put the fields in the order %s"
                .formatted(field, main.getSimpleName(), parameter, usage(chosen)));
      }
    }
  }

  static String reason(Throwable thrown) {
    Trace trace = Trace.of(thrown);
    return trace.message().isEmpty() ? trace.type() : trace.message();
  }

  static boolean isCanonical(Constructor<?> constructor) {
    return Arrays.equals(
        constructor.getParameterTypes(),
        Arrays.stream(constructor.getDeclaringClass().getRecordComponents())
            .map(RecordComponent::getType)
            .toArray());
  }

  private List<Named> parameters(Constructor<?> constructor) {
    List<Named> named = new ArrayList<>();
    if (isCanonical(constructor)) {
      for (RecordComponent component : constructor.getDeclaringClass().getRecordComponents()) {
        named.add(new Named(component.getName(), component.getGenericType()));
      }
    } else {
      Class<?>[] types = constructor.getParameterTypes();
      Type[] generic = constructor.getGenericParameterTypes();
      List<MethodParameterInfo> names = originalParameters(types);
      for (int i = 0; i < types.length; i++) {
        Optional<Utf8Entry> name = i < names.size() ? names.get(i).name() : Optional.empty();
        named.add(new Named(name.map(Utf8Entry::stringValue).orElse("#" + (i + 1)), generic[i]));
      }
    }
    return named;
  }

  /** Empty if the jar was compiled without {@code -parameters}. */
  private List<MethodParameterInfo> originalParameters(Class<?>[] types) {
    String descriptor = MethodType.methodType(void.class, types).descriptorString();
    return original.methods().stream()
        .filter(method -> method.methodName().equalsString("<init>"))
        .filter(method -> method.methodType().equalsString(descriptor))
        .flatMap(method -> method.findAttribute(Attributes.methodParameters()).stream())
        .flatMap(attribute -> attribute.parameters().stream())
        .toList();
  }

  private String usage(Constructor<?> constructor) {
    return constructor.getParameterCount() == 0
        ? "no arguments"
        : parameters(constructor).stream()
            .map(parameter -> "<" + parameter.name + ">")
            .collect(Collectors.joining(" "));
  }

  private Object[] values(Constructor<?> constructor, List<String> args, List<WordForm> forms)
      throws RefusedJob {
    String job = constructor.getDeclaringClass().getSimpleName();
    List<Named> parameters = knownParameters.computeIfAbsent(constructor, this::parameters);
    Object[] values = new Object[args.size()];
    for (int i = 0; i < values.length; i++) {
      try {
        if (i < forms.size()) {
          Words.requireForm(args.get(i), forms.get(i), parameters.get(i).parameter());
        }
        values[i] = parse(args.get(i), parameters.get(i).type);
      } catch (RefusedJob e) {
        throw new RefusedJob(job + "'s parameter " + parameters.get(i).name + " " + reason(e));
      }
    }
    return values;
  }

  private static Object call(Constructor<?> constructor, Object[] values) throws RefusedJob {
    String job = constructor.getDeclaringClass().getSimpleName();
    try {
      constructor.setAccessible(true);
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      Throwable cause = e instanceof InvocationTargetException in ? in.getTargetException() : e;
      throw new RefusedJob(job + " does not accept its arguments: " + reason(cause));
    }
  }

  private static Object parse(String word, Type type) throws RefusedJob {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      return parseEach(word, list.getActualTypeArguments()[0]);
    }
    if (!(type instanceof Class<?> plain)) {
      throw unsupported(type.getTypeName());
    }
    if (plain.isArray()) {
      List<Object> elements = parseEach(word, plain.getComponentType());
      Object array = Array.newInstance(plain.getComponentType(), elements.size());
      for (int i = 0; i < elements.size(); i++) {
        Array.set(array, i, elements.get(i));
      }
      return array;
    }
    Class<?> boxed = MethodType.methodType(plain).wrap().returnType();
    if (boxed == String.class) {
      return word;
    } else if (boxed == Boolean.class) {
      return choose(word, List.of(true, false));
    } else if (boxed.isEnum()) {
      return choose(word, List.of(boxed.getEnumConstants()));
    } else if (boxed == Character.class) {
      if (word.length() != 1) {
        throw wrong("one character", word);
      }
      return word.charAt(0);
    }
    return number(word, boxed);
  }

  private static List<Object> parseEach(String commaSeparated, Type element) throws RefusedJob {
    if (!(element instanceof Class<?> plain) || plain.isArray()) {
      throw unsupported("list or array of " + element.getTypeName());
    }
    List<Object> elements = new ArrayList<>();
    // "5," is a list of one number, where "5" may go to another constructor.
    String items =
        plain == String.class ? commaSeparated : commaSeparated.replaceFirst("^([^,]++),$", "$1");
    for (String word : items.isEmpty() ? new String[0] : items.split(",", -1)) {
      elements.add(parse(word.strip(), element));
    }
    return elements;
  }

  private static Object choose(String word, List<?> choices) throws RefusedJob {
    List<String> names =
        choices.stream().map(c -> c instanceof Enum<?> e ? e.name() : c.toString()).toList();
    int exact = names.indexOf(word);
    List<String> folded = names.stream().map(Arguments::fold).toList();
    int index = exact >= 0 ? exact : folded.indexOf(fold(word));
    if (index < 0) {
      throw wrong("one of " + String.join(", ", folded), word);
    } else if (exact < 0 && index != folded.lastIndexOf(fold(word))) {
      throw wrong("exactly one of " + String.join(", ", names), word);
    }
    return choices.get(index);
  }

  private static String fold(String name) {
    return name.strip().toLowerCase(Locale.ROOT).replace('-', '_');
  }

  static boolean isReal(String word) {
    return REAL.matcher(UNDERSCORES.matcher(word).replaceAll("")).matches();
  }

  private static Object number(String word, Class<?> type) throws RefusedJob {
    String digits = UNDERSCORES.matcher(word.strip()).replaceAll("");
    String expected = "a number";
    try {
      if (type == BigDecimal.class) {
        return new BigDecimal(digits);
      } else if (type == Double.class || type == Float.class) {
        if (HEXADECIMAL.matcher(digits).matches()) {
          digits += "p0";
        } else if (NOT_FINITE.matcher(digits).matches()) {
          digits = digits.replaceFirst("(?i)nan", "NaN").replaceFirst("(?i)inf.*", "Infinity");
        } else if (!REAL.matcher(digits).matches()) {
          throw wrong(expected, word);
        }
        Number real = type == Float.class ? (Number) Float.valueOf(digits) : Double.valueOf(digits);
        boolean overflows = Double.isInfinite(real.doubleValue()) && !digits.endsWith("Infinity");
        if (overflows || (real.doubleValue() == 0 && NOT_ZERO.matcher(digits).matches())) {
          throw wrong("a number that fits a " + fold(type.getSimpleName()), word);
        }
        return real;
      } else if (type == BigInteger.class) {
        expected = "a whole number";
        return whole(digits.replaceFirst("[lL]$", ""));
      } else if (type == Long.class) {
        expected = "a whole number that fits in 64 bits";
        return whole(digits.replaceFirst("[lL]$", "")).longValueExact();
      } else if (type == Integer.class) {
        expected = "a whole number from -2147483648 to 2147483647";
        return whole(digits).intValueExact();
      } else if (type == Short.class) {
        expected = "a whole number from -32768 to 32767";
        return whole(digits).shortValueExact();
      } else if (type == Byte.class) {
        expected = "a whole number from -128 to 127";
        return whole(digits).byteValueExact();
      }
    } catch (NumberFormatException | ArithmeticException e) {
      throw wrong(expected, word);
    }
    throw unsupported(type.getTypeName());
  }

  private static BigInteger whole(String digits) throws RefusedJob {
    if (HEXADECIMAL.matcher(digits).matches()) {
      return new BigInteger(digits.replaceFirst("0[xX]", ""), 16);
    }
    BigDecimal number = new BigDecimal(digits);
    if (Math.abs((long) number.scale()) > MAX_DIGITS) {
      throw new ArithmeticException("too many digits");
    }
    BigInteger whole = number.toBigIntegerExact();
    if (number.scale() < 0 && number.precision() >= PRINTED_DOUBLE_DIGITS) {
      double real = number.doubleValue();
      if (Double.isFinite(real) && new BigDecimal(real).compareTo(number) != 0) {
        throw wrong("written in full, as %s or %s".formatted(whole, new BigDecimal(real)), digits);
      }
    }
    return whole;
  }

  private static RefusedJob wrong(String expected, String word) {
    return new RefusedJob("must be " + expected + ", not \"" + word + "\"");
  }

  private static RefusedJob unsupported(String type) {
    return new RefusedJob(
        "is a "
            + type
            + ", which no argument can give: add a public constructor that takes numbers, strings,"
            + " enums, or arrays or lists of them");
  }
}
