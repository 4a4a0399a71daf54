package quarry.runtime.sandbox.classes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.Platform;

/** Decides what job code may do with a class that is not its own, from {@code allow-list.txt}. */
public final class AllowList {
  /** One member of one line. {@code pattern} is a name, perhaps with the start of a descriptor. */
  record Entry(String pattern, Rule rule) {
    boolean matches(String name, String descriptor) {
      return pattern.equals(name)
          || (pattern.contains("(") && (name + descriptor).startsWith(pattern));
    }
  }

  /** The entries of each class, or of each package under the name {@code package.*}. */
  public static final Map<String, List<Entry>> SECTIONS = read();

  private static final String NO_ADVICE = "docs/sandbox.md lists what jobs may use";

  private AllowList() {}

  /** The rule for a call. It has advice if the call is forbidden. */
  public static Rule forMethod(Class<?> owner, String name, MethodTypeDesc type) {
    if (Platform.isApi(owner)) {
      boolean declared =
          name.equals("<init>")
              || Platform.methods(owner, name, type)
                  .anyMatch(m -> Platform.isApi(m.getDeclaringClass()));
      return declared && !Checker.isHashOrText(name, type)
          ? Rule.API
          : forMethod(Object.class, name, type);
    }
    if (name.equals("<init>")) {
      Rule rule = listed(owner, "new", type.descriptorString());
      return rule != null ? rule : forbidden(owner.getName());
    }
    Method method = Platform.methods(owner, name, type).findFirst().orElse(null);
    if (method != null && !entries(owner.getName()).isEmpty()) {
      for (Class<?> supertype : Platform.selfAndSupertypes(owner)) {
        Rule rule = listed(supertype, name, type.descriptorString());
        if (rule != null && declares(supertype, method)) {
          return rule;
        }
      }
    }
    return forbidden(owner.getName());
  }

  /** The rule for reading a field. Job code may write none. */
  static Rule forField(Class<?> owner, String name) {
    Rule rule = Platform.isApi(owner) ? Rule.API : listed(owner, name, "");
    boolean isFixedOrOwn =
        Stream.concat(Arrays.stream(owner.getFields()), Arrays.stream(owner.getDeclaredFields()))
            .filter(f -> f.getName().equals(name))
            .map(Field::getModifiers)
            .filter(it -> Modifier.isPublic(it) || Modifier.isProtected(it))
            .anyMatch(
                it -> Modifier.isFinal(it) || !(Modifier.isStatic(it) || Platform.isApi(owner)));
    return rule != null && isFixedOrOwn ? rule : forbidden(owner.getName());
  }

  static boolean mayExtend(Class<?> type) {
    return listed(type, "extend", "") != null;
  }

  /** The rule for whatever is not listed for this class. */
  static Rule forbidden(String className) {
    Rule rule = firstMatch(className, "*", "");
    return rule != null ? rule : new Rule(Map.of(), NO_ADVICE);
  }

  /** Whether {@code method} is, or overrides, a method of {@code type}: not just an overload. */
  private static boolean declares(Class<?> type, Method method) {
    Class<?>[] parameters = method.getParameterTypes();
    return Platform.methods(type, method.getName()).stream()
        .filter(m -> m.getParameterCount() == parameters.length)
        .filter(m -> m.equals(method) || !Modifier.isStatic(method.getModifiers()))
        .anyMatch(m ->
            IntStream.range(0, parameters.length)
                .allMatch(i -> m.getParameterTypes()[i].isAssignableFrom(parameters[i])));
  }

  private static @Nullable Rule listed(Class<?> type, String name, String descriptor) {
    return firstMatch(type.getName(), name, descriptor);
  }

  private static @Nullable Rule firstMatch(String className, String name, String descriptor) {
    for (Entry entry : entries(className)) {
      if (entry.matches(name, descriptor)) {
        return entry.rule();
      }
    }
    return null;
  }

  private static List<Entry> entries(String className) {
    List<Entry> own = SECTIONS.get(className);
    String wildcard = className.substring(0, className.lastIndexOf('.') + 1) + "*";
    return own != null ? own : SECTIONS.getOrDefault(wildcard, List.of());
  }

  /**
   * The static method that a {@code via} tag names, or null if it has no such overload. It takes
   * the receiver, if any, and the arguments; or all of them as one {@code Object[]}. Of several
   * that fit, it is the one that javac would choose.
   */
  public static @Nullable Method substitute(Rule rule, String name, List<ClassDesc> operands) {
    return find(rule.text("via"), name, operands);
  }

  /** The static method that a {@code cost} tag names: the one that takes the most operands. */
  public static Method price(Rule rule, List<ClassDesc> operands) {
    Method price = find(rule.text("cost"), "", operands);
    return price != null ? price : price(rule, operands.subList(0, operands.size() - 1));
  }

  private static @Nullable Method find(String target, String name, List<ClassDesc> operands) {
    String last = target.substring(target.lastIndexOf('.') + 1);
    boolean namesMethod = Character.isLowerCase(last.charAt(0));
    String className = namesMethod ? target.substring(0, target.lastIndexOf('.')) : target;
    Class<?> holder =
        Platform.load(
            className.contains(".") ? className : Meter.class.getPackageName() + "." + className);
    Method best = null;
    Method packed = null;
    for (Method candidate :
        Platform.methods(Objects.requireNonNull(holder), namesMethod ? last : name)) {
      if (Modifier.isStatic(candidate.getModifiers())) {
        if (accepts(candidate, operands) && (best == null || isNarrower(candidate, best))) {
          best = candidate;
        }
        if (Arrays.equals(candidate.getParameterTypes(), new Class<?>[] {Object[].class})
            && operands.stream().allMatch(ClassDesc::isClassOrInterface)) {
          packed = candidate;
        }
      }
    }
    return best != null ? best : packed;
  }

  private static boolean isNarrower(Method method, Method other) {
    return accepts(other, Platform.typeOf(method).parameterList());
  }

  public static boolean accepts(Method method, List<ClassDesc> operands) {
    Class<?>[] parameters = method.getParameterTypes();
    return parameters.length == operands.size()
        && IntStream.range(0, parameters.length)
            .allMatch(i -> Platform.isAssignable(parameters[i], operands.get(i)));
  }

  private static Map<String, List<Entry>> read() {
    Map<String, List<Entry>> sections = new HashMap<>();
    List<List<Entry>> current = new ArrayList<>();
    for (String line : resource("allow-list.txt").replace("\n  ", " ").split("\n", -1)) {
      if (line.startsWith("[")) {
        current.clear();
        for (String name : line.substring(1, line.length() - 1).split(" ", -1)) {
          current.add(sections.computeIfAbsent(name, _ -> new ArrayList<>()));
        }
      } else if (!line.isEmpty() && !line.startsWith("#")) {
        int colon = line.lastIndexOf(": ");
        Rule rule = Rule.parse(line.substring(0, colon));
        for (String pattern : line.substring(colon + 2).split(" ", -1)) {
          var entry = new Entry(pattern, rule);
          for (List<Entry> entries : current) {
            entries.add(entry);
          }
        }
      }
    }
    return sections;
  }

  static String resource(String name) {
    try (InputStream in = AllowList.class.getResourceAsStream(name)) {
      return new String(Objects.requireNonNull(in).readAllBytes(), UTF_8).replace("\r", "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
