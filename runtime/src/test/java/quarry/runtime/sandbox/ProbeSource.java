package quarry.runtime.sandbox;

import static java.util.stream.Collectors.joining;

import java.lang.constant.ClassDesc;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.runtime.sandbox.classes.AllowList;
import quarry.runtime.sandbox.classes.Rule;
import quarry.runtime.sandbox.support.Platform;

/** Writes a job that can call each method of the allow-list, with arguments from a pool. */
final class ProbeSource {
  private static final int CALLS_PER_METHOD = 100;

  /** A method or constructor, as it is called on one class. */
  record Call(Class<?> owner, Executable member) {}

  final List<Call> calls;

  /** Those that take an array of primitives. */
  final List<Call> onArrays;

  ProbeSource() {
    calls =
        AllowList.SECTIONS.keySet().stream()
            .filter(name -> !name.endsWith("*"))
            .<Class<?>>map(name -> Objects.requireNonNull(Platform.load(name), name))
            .flatMap(owner -> AllowListTest.members(owner).map(member -> new Call(owner, member)))
            .filter(ProbeSource::canBeCalled)
            .sorted(Comparator.comparing(Call::toString))
            .toList();
    onArrays = calls.stream().filter(call -> arrayTaken(call) != null).toList();
  }

  private static boolean canBeCalled(Call call) {
    Executable member = call.member;
    boolean inherited = member.getDeclaringClass() != call.owner;
    Rule rule = AllowListTest.ruleOf(call.owner, member);
    List<ClassDesc> operands =
        Stream.concat(
                Stream.of(call.owner).filter(_ -> !Modifier.isStatic(member.getModifiers())),
                Arrays.stream(member.getParameterTypes()))
            .map(Platform::describe)
            .toList();
    return rule.advice() == null
        && !rule.has("clock")
        && !Platform.STOOD_IN_FOR.contains(call.owner.getName())
        && (!rule.has("via") || AllowList.substitute(rule, member.getName(), operands) != null)
        && !member.isSynthetic()
        && !(inherited && Modifier.isStatic(member.getModifiers()));
  }

  private static Class<?> arrayTaken(Call call) {
    return call.member.getName().equals("arraycopy")
        ? int[].class
        : Arrays.stream(call.member.getParameterTypes())
            .filter(type -> type.isArray() && type.getComponentType().isPrimitive())
            .findFirst()
            .orElse(null);
  }

  String text() {
    return Jobs.resource("probe.java.txt").replace("/* GENERATED */", callers() + writers());
  }

  /** The method {@code call(n, pool)}, which makes call number n. */
  String callers() {
    StringBuilder out = new StringBuilder("static Object call(int n, Pool p) throws Throwable {\n");
    int methods = Math.ceilDiv(calls.size(), CALLS_PER_METHOD);
    for (int i = 0; i < methods; i++) {
      out.append("if (n / %d == %d) return call%d(n, p);\n".formatted(CALLS_PER_METHOD, i, i));
    }
    out.append("return null; }\n");
    for (int i = 0; i < methods; i++) {
      out.append(
          "static Object call%d(int n, Pool p) throws Throwable { switch (n) {\n".formatted(i));
      for (int n = i * CALLS_PER_METHOD;
          n < Math.min(calls.size(), (i + 1) * CALLS_PER_METHOD);
          n++) {
        Call call = calls.get(n);
        boolean isVoid =
            call.member instanceof Method method && method.getReturnType() == void.class;
        String made = expression(call, null);
        if (call.member.getName().endsWith("ashCode")) {
          // Only such a method may read an identity hash code.
          made =
              "Objects.hash(new Object() { public int hashCode() { return " + made + "; } }) - 31";
        }
        out.append((isVoid ? "case %d: %s; break;\n" : "case %d: return %s;\n").formatted(n, made));
      }
      out.append("} return null; }\n");
    }
    return out.toString();
  }

  /** Each is a class of its own, since what a task may write to is worked out for its class. */
  private String writers() {
    StringBuilder classes = new StringBuilder();
    StringBuilder maker = new StringBuilder("static Task<Integer> writer(int n) { switch (n) {\n");
    for (int n = 0; n < onArrays.size(); n++) {
      Class<?> array = arrayTaken(onArrays.get(n));
      String element = array.getComponentType().getName();
      classes.append(
          """
          record Writer%d(%s[] data) implements Task<Integer> { public Step<Integer> run() {
            int got = Arrays.hashCode(data);
            Pool p = new Pool(1, "", null);
            for (int i = 0; i < 12; i++) try { %s; } catch (Throwable e) {}
            return Step.done(got); } }
          """
              .formatted(n, element, expression(onArrays.get(n), array)));
      maker.append(
          "case %d: { var a = new %s[1024]; for (int i = 0; i < 1024; i += 2) a[i] = %s;"
              .formatted(n, element, element.equals("boolean") ? "true" : "9"));
      maker.append(" return new Writer%d(a); }\n".formatted(n));
    }
    return classes + maker.toString() + "} return null; }\n";
  }

  /** Arguments that can be the array {@code data} are. */
  private static String expression(Call call, Class<?> data) {
    boolean ofEnum = call.member.getDeclaringClass() == Enum.class;
    String owner = (ofEnum ? Enum.class : call.owner).getCanonicalName();
    boolean takesObjects = call.member.getName().equals("arraycopy");
    String arguments =
        Arrays.stream(call.member.getParameterTypes())
            .map(type ->
                type == data || (data != null && takesObjects && type == Object.class)
                    ? "data"
                    : argument(type, "p"))
            .collect(joining(", ", "(", ")"));
    if (call.member instanceof Constructor) {
      return "new " + owner + arguments;
    }
    String receiver =
        Modifier.isStatic(call.member.getModifiers())
            ? owner
            : "((%s) p.of(%s.class))".formatted(owner, owner);
    return receiver + "." + call.member.getName() + arguments;
  }

  private static String argument(Class<?> type, String pool) {
    String name = type.getCanonicalName();
    if (type.isPrimitive()) {
      return (type == boolean.class ? "%2$s.number() > 1" : "(%s) %s.number()")
          .formatted(name, pool);
    } else if (!type.isAnnotationPresent(FunctionalInterface.class) || !pool.equals("p")) {
      return "(%s) %s.of(%s.class)".formatted(name, pool, name);
    }
    Method method =
        Arrays.stream(type.getMethods())
            .filter(m -> Modifier.isAbstract(m.getModifiers()) && !m.getName().equals("equals"))
            .findFirst()
            .orElseThrow();
    return "(%s) (%s) -> %s"
        .formatted(
            name,
            IntStream.range(0, method.getParameterCount())
                .mapToObj(i -> "a" + i)
                .collect(joining(", ")),
            method.getReturnType() == void.class
                ? "p.calledBack()"
                : argument(method.getReturnType(), "p.calledBack()"));
  }
}
