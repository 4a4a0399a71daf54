package quarry.runtime.sandbox;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import quarry.runtime.sandbox.support.Platform;

/**
 * What some calls can reach in the running JDK, by rapid type analysis: a virtual call goes to each
 * class that reachable code constructs. A lambda counts as called where it is made, and a class's
 * initialiser wherever the class is used. Reflection is not followed.
 */
final class JdkCallGraph {
  /** {@code owner} is an internal name, and {@code signature} a name with its descriptor. */
  record Member(String owner, String signature) {
    String name() {
      return owner.substring(owner.lastIndexOf('/') + 1)
          + "."
          + signature.substring(0, signature.indexOf('('));
    }
  }

  private static final Member JOB = new Member("job", "code()");

  private final Predicate<Member> isTarget;
  private final Map<String, Optional<ClassModel>> classes = new HashMap<>();
  private final Map<String, Set<String>> ancestries = new HashMap<>();
  private final Map<String, List<String>> madeSubtypes = new HashMap<>();
  private final Map<String, Map<String, Member>> virtualCalls = new HashMap<>();
  private final Set<String> made = new HashSet<>();
  private final Map<Member, Member> firstCallers = new HashMap<>();
  private final Deque<Member> waiting = new ArrayDeque<>();
  private final Map<String, String> callersOfTargets = new TreeMap<>();

  JdkCallGraph(Predicate<Member> isTarget) {
    this.isTarget = isTarget;
  }

  void addCall(Member callee, boolean isVirtual) {
    call(JOB, callee, isVirtual);
  }

  /** Each method that calls a target, with one chain of calls that leads there. */
  Map<String, String> callersOfTargets() {
    while (!waiting.isEmpty()) {
      Member caller = waiting.removeFirst();
      declared(caller).flatMap(MethodModel::code).stream()
          .flatMap(code -> code.elementStream())
          .forEach(element -> follow(caller, element));
    }
    return callersOfTargets;
  }

  int methodsReached() {
    return firstCallers.size();
  }

  private void follow(Member caller, CodeElement element) {
    switch (element) {
      case InvokeInstruction call ->
          call(
              caller,
              new Member(
                  call.owner().asInternalName(),
                  call.name().stringValue() + call.type().stringValue()),
              call.opcode() == Opcode.INVOKEVIRTUAL || call.opcode() == Opcode.INVOKEINTERFACE);
      case FieldInstruction access -> initialise(caller, access.owner().asInternalName());
      case InvokeDynamicInstruction call -> {
        for (Object argument : call.bootstrapArgs()) {
          if (argument instanceof DirectMethodHandleDesc body
              && body.lookupDescriptor().startsWith("(")) {
            call(
                caller,
                new Member(
                    Platform.internalName(body.owner()),
                    body.methodName() + body.lookupDescriptor()),
                body.kind().name().endsWith("VIRTUAL"));
          }
        }
        // A lambda has the default methods of its interface.
        if (call.typeSymbol().returnType().isClassOrInterface()) {
          make(Platform.internalName(call.typeSymbol().returnType()));
        }
      }
      default -> {}
    }
  }

  private void call(Member caller, Member callee, boolean isVirtual) {
    initialise(caller, callee.owner());
    if (callee.signature().startsWith("<init>")) {
      make(callee.owner());
    }
    dispatch(caller, callee.owner(), callee.signature());
    if (isVirtual
        && virtualCalls
                .computeIfAbsent(callee.owner(), _ -> new LinkedHashMap<>())
                .putIfAbsent(callee.signature(), caller)
            == null) {
      for (String type : madeSubtypes.getOrDefault(callee.owner(), List.of())) {
        dispatch(caller, type, callee.signature());
      }
    }
  }

  private void make(String type) {
    if (made.add(type)) {
      for (String supertype : ancestry(type)) {
        madeSubtypes.computeIfAbsent(supertype, _ -> new ArrayList<>()).add(type);
        virtualCalls
            .getOrDefault(supertype, Map.of())
            .forEach((signature, caller) -> dispatch(caller, type, signature));
      }
    }
  }

  private void initialise(Member caller, String type) {
    ancestry(type).forEach(owner -> reach(caller, new Member(owner, "<clinit>()V")));
  }

  /** The first class that declares the method has it, or else any of the interfaces that do. */
  private void dispatch(Member caller, String type, String signature) {
    for (String owner : ancestry(type)) {
      var member = new Member(owner, signature);
      if (declared(member).isPresent()) {
        reach(caller, member);
        if ((load(owner).orElseThrow().flags().flagsMask() & ClassFile.ACC_INTERFACE) == 0) {
          return;
        }
      }
    }
  }

  private void reach(Member caller, Member callee) {
    if (isTarget.test(callee)) {
      callersOfTargets.computeIfAbsent(
          caller.name() + " calls " + callee.name(), _ -> chainTo(caller));
    } else if (firstCallers.putIfAbsent(callee, caller) == null) {
      waiting.add(callee);
    }
  }

  private String chainTo(Member member) {
    return member.equals(JOB) ? "a job" : chainTo(firstCallers.get(member)) + " > " + member.name();
  }

  /** The class and its superclasses, and then their interfaces. */
  private Set<String> ancestry(String type) {
    Set<String> all = ancestries.get(type);
    if (all == null) {
      all = new LinkedHashSet<>(List.of(type));
      for (ClassModel model : load(type).stream().toList()) {
        for (var parent : model.superclass().stream().toList()) {
          all.addAll(ancestry(parent.asInternalName()));
        }
        for (var parent : model.interfaces()) {
          all.addAll(ancestry(parent.asInternalName()));
        }
      }
      ancestries.put(type, all);
    }
    return all;
  }

  private Optional<MethodModel> declared(Member member) {
    return load(member.owner()).stream()
        .flatMap(model -> model.methods().stream())
        .filter(m ->
            member.signature().startsWith(m.methodName().stringValue())
                && member
                    .signature()
                    .equals(m.methodName().stringValue() + m.methodType().stringValue()))
        .findFirst();
  }

  private Optional<ClassModel> load(String type) {
    return classes.computeIfAbsent(
        type,
        _ -> {
          try (InputStream in = ClassLoader.getSystemResourceAsStream(type + ".class")) {
            return in == null
                ? Optional.empty()
                : Optional.of(ClassFile.of().parse(in.readAllBytes()));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
