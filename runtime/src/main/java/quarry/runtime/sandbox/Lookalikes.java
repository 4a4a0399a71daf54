package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where an author's code could tell an object from what travels in its place: a collection of
 * another class, or a checked task's copy of a constant. A library's collections are trusted to do
 * what their interfaces say.
 */
public final class Lookalikes {
  /** The methods whose answers the stand-in works out from the elements. */
  private static final Pattern DERIVED =
      Pattern.compile(
          "(contains(All|Key|Value)?|getOrDefault|(lastI|i)ndexOf|equals|hashCode|toString|keySet"
              + "|values|(parallelS|s)tream|spliterator|forEach|toArray|subList|reversed|getFirst"
              + "|getLast)\\(.*|get\\(Ljava/lang/Object;.*");

  /** The first place for each type that {@code instanceof} tests for. */
  private final Map<ClassDesc, String> tested = new LinkedHashMap<>();

  /** The same for each declared type whose {@code getClass} is asked for. */
  private final Map<ClassDesc, String> asked = new LinkedHashMap<>();

  /** The same for the declared types on the two sides of an {@code ==}. */
  private final Map<List<List<ClassDesc>>, String> compared = new LinkedHashMap<>();

  /** By the name of a class, the first such method that it has of its own. */
  private final Map<String, String> overrides = new HashMap<>();

  Lookalikes(Reach reach) {
    for (JobClass type : reach.present()) {
      for (JobClass own : reach.classes.ancestry(type).own()) {
        for (JobClass.Method method : own.methods.values()) {
          if (reach.classes.isAuthors(own.name)
              && !method.is(AccessFlag.STATIC)
              && !method.code().isEmpty()
              && DERIVED.matcher(method.signature()).matches()) {
            overrides.putIfAbsent(type.displayName(), method.name);
          }
        }
      }
      if (reach.classes.isAuthors(type.name)) {
        // An equals method asks for the class of its own kind.
        type.methods.values().stream()
            .filter(method -> reach.isReached(method) && !method.name.equals("equals"))
            .forEach(this::read);
      }
    }
  }

  private void read(JobClass.Method method) {
    for (int at = 0; at < method.code().size(); at++) {
      Site site = new Site(method, at);
      if (method.code().get(at) instanceof TypeCheckInstruction test
          && test.opcode() == Opcode.INSTANCEOF) {
        tested.computeIfAbsent(test.type().asSymbol(), _ -> site.place());
      } else if (method.code().get(at) instanceof Instruction test
          && (test.opcode() == Opcode.IF_ACMPEQ || test.opcode() == Opcode.IF_ACMPNE)
          && !method.values().operandsOf(at).isEmpty()) {
        compared.computeIfAbsent(
            method.values().operandsOf(at).stream()
                .map(side -> side.stream().sorted().map(method::castTypeOf).toList())
                .toList(),
            _ -> site.place());
      } else if (method.code().get(at) instanceof InvokeInstruction call
          && call.name().equalsString("getClass")
          && call.opcode() != Opcode.INVOKESTATIC) {
        method.values().operandsOf(at).stream()
            .limit(1)
            .flatMap(origins -> origins.stream().sorted())
            .forEach(origin -> asked.computeIfAbsent(method.castTypeOf(origin), _ -> site.place()));
      }
    }
  }

  /** A method of that class of the job's that the JDK's collections would answer otherwise. */
  public @Nullable String overrideIn(Class<?> own) {
    return overrides.get(own.getName());
  }

  /** Where {@code ==} may be given two objects of that class, be one of them a constant. */
  public @Nullable String placeThatCompares(Class<?> type) {
    return compared.entrySet().stream()
        .filter(it ->
            it.getKey().stream()
                .allMatch(side -> side.stream().anyMatch(of -> Comparands.isSubtype(type, of))))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }

  /** Whether {@link #placeThatTells} may find anything. */
  public boolean asksForClasses() {
    return !tested.isEmpty() || !asked.isEmpty();
  }

  /** Where the job may get another answer for an object of the one class than for the other. */
  public @Nullable String placeThatTells(Class<?> real, Class<?> standIn) {
    return Stream.concat(
            tested.entrySet().stream()
                .filter(it ->
                    Comparands.isSubtype(real, it.getKey())
                        != Comparands.isSubtype(standIn, it.getKey())),
            asked.entrySet().stream()
                .filter(it ->
                    !Objects.equals(real, standIn) && Comparands.isSubtype(real, it.getKey())))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }
}
