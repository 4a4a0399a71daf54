package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.runtime.sandbox.classes.AllowList;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.classes.Rule;
import quarry.runtime.sandbox.support.Platform;

/** Holds the allow-list against the JDK that runs the tests. */
class AllowListTest {
  private static final List<Class<?>> LISTED =
      AllowList.SECTIONS.keySet().stream()
          .filter(name -> !name.endsWith("*"))
          .sorted()
          .<Class<?>>map(name -> Objects.requireNonNull(Platform.load(name), name))
          .toList();

  @Test
  void everyAllowedCallIsRewrittenToCodeThatVerifies() throws Refusal {
    Map<String, byte[]> classes = new TreeMap<>();
    List<ClassDesc> callers = new ArrayList<>();
    int calls = 0;
    for (Class<?> owner : LISTED) {
      List<Executable> allowed =
          members(owner).filter(m -> ruleOf(owner, m).advice() == null).toList();
      calls += allowed.size();
      callers.add(ClassDesc.of("library.Caller" + callers.size()));
      classes.put(
          Platform.internalName(callers.getLast()), caller(callers.getLast(), owner, allowed));
    }
    classes.put(
        "Job",
        ClassFile.of()
            .build(
                ClassDesc.of("Job"),
                out -> callers.forEach(c -> out.withField(c.displayName(), c, 0))));
    assertThat(Jobs.load(Jobs.jar(classes)).classes())
        .filteredOn(type -> !type.getPackageName().equals("quarry.jdk"))
        .hasSize(callers.size() + 1);
    assertThat(calls).isGreaterThan(2000);
  }

  /** Otherwise a job could reach the unchanged method by calling it through the supertype. */
  @Test
  void noSupertypeAllowsWhatASubtypeGuardsOrForbids() {
    List<String> gaps = new ArrayList<>();
    for (Class<?> owner : LISTED) {
      for (Method method : owner.getMethods()) {
        Rule rule = ruleOf(owner, method);
        boolean guarded =
            rule.advice() != null
                || Stream.of("via", "writes", "text", "nan", "as").anyMatch(rule::has);
        for (Class<?> supertype : Platform.selfAndSupertypes(owner)) {
          Rule above = ruleOf(supertype, method);
          if (guarded
              && !Modifier.isStatic(method.getModifiers())
              && above.advice() == null
              && above.leavesCallUnchanged()) {
            gaps.add(
                owner.getSimpleName()
                    + "."
                    + method.getName()
                    + " through "
                    + supertype.getSimpleName());
          }
        }
      }
    }
    assertThat(gaps).isEmpty();
  }

  static Stream<Executable> members(Class<?> owner) {
    Stream<Executable> constructors =
        Modifier.isAbstract(owner.getModifiers())
            ? Stream.empty()
            : Arrays.stream(owner.getConstructors());
    return Stream.concat(constructors, Arrays.stream(owner.getMethods()));
  }

  static Rule ruleOf(Class<?> owner, Executable member) {
    return AllowList.forMethod(
        owner, member instanceof Constructor ? "<init>" : member.getName(), typeOf(member));
  }

  static MethodTypeDesc typeOf(Executable member) {
    return member instanceof Method method
        ? Platform.typeOf(method)
        : MethodTypeDesc.of(
            ConstantDescs.CD_void,
            Arrays.stream(member.getParameterTypes()).map(Platform::describe).toList());
  }

  /** A class whose toString, which is always reachable, may make each of the calls. */
  private static byte[] caller(ClassDesc name, Class<?> owner, List<Executable> members) {
    return ClassFile.of()
        .build(
            name,
            out -> {
              // Storing each result makes the verifier check its type.
              members.stream()
                  .map(m -> typeOf(m).returnType())
                  .distinct()
                  .filter(t -> !t.equals(ConstantDescs.CD_void))
                  .forEach(t -> out.withField(fieldFor(t), t, ClassFile.ACC_STATIC));
              out.withMethodBody(
                  "toString",
                  MethodTypeDesc.of(ConstantDescs.CD_String),
                  ClassFile.ACC_PUBLIC,
                  code -> {
                    members.forEach(
                        member -> code.iconst_0().ifThen(each -> call(each, name, owner, member)));
                    code.aconst_null().areturn();
                  });
            });
  }

  private static String fieldFor(ClassDesc type) {
    return type.descriptorString().replaceAll("[/;\\[]", "_");
  }

  private static void call(CodeBuilder code, ClassDesc self, Class<?> owner, Executable member) {
    ClassDesc ownerType = Platform.describe(owner);
    MethodTypeDesc type = typeOf(member);
    boolean isStatic = Modifier.isStatic(member.getModifiers());
    if (member instanceof Constructor) {
      code.new_(ownerType);
    } else if (!isStatic) {
      code.aconst_null().checkcast(ownerType);
    }
    for (ClassDesc parameter : type.parameterList()) {
      if (parameter.isPrimitive()) {
        code.iconst_0().conversion(TypeKind.INT, TypeKind.from(parameter));
      } else {
        code.aconst_null().checkcast(parameter);
      }
    }
    if (member instanceof Constructor) {
      code.invokespecial(ownerType, "<init>", type);
      return;
    }
    Opcode virtual = owner.isInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL;
    code.invoke(
        isStatic ? Opcode.INVOKESTATIC : virtual,
        ownerType,
        member.getName(),
        type,
        owner.isInterface());
    if (!type.returnType().equals(ConstantDescs.CD_void)) {
      code.putstatic(self, fieldFor(type.returnType()), type.returnType());
    }
  }
}
