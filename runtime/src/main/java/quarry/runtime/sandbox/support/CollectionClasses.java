package quarry.runtime.sandbox.support;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_SUPER;
import static java.lang.classfile.ClassFile.ACC_TRANSIENT;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static quarry.runtime.sandbox.support.Platform.describe;
import static quarry.runtime.sandbox.support.Platform.typeOf;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Generates the classes that put a write barrier into the JDK's collections and their views. Any
 * method that is not listed here counts as a write, so one that a later JDK adds is safe.
 */
public final class CollectionClasses {
  private static final Set<String> READS =
      names(
          """
          equals hashCode toString size isEmpty contains containsAll containsKey containsValue get
          getOrDefault getFirst getLast getKey getValue indexOf lastIndexOf toArray forEach stream
          parallelStream comparator element peek peekFirst peekLast first last floor ceiling higher
          lower firstKey lastKey floorKey ceilingKey higherKey lowerKey firstEntry lastEntry
          floorEntry ceilingEntry higherEntry lowerEntry length cardinality intersects nextSetBit
          nextClearBit previousSetBit previousClearBit toLongArray toByteArray hasNext next
          hasPrevious previous nextIndex previousIndex forEachRemaining\
          """);

  private static final Set<String> VIEWS =
      names(
          """
          iterator listIterator descendingIterator spliterator reversed subList keySet values
          entrySet sequencedKeySet sequencedValues sequencedEntrySet navigableKeySet
          descendingKeySet descendingSet descendingMap headSet tailSet subSet headMap tailMap
          subMap\
          """);

  private static final String FROZEN = "frozen$";
  private static final ClassDesc COLLECTIONS = describe(FrozenCollections.class);
  private static final ClassDesc GUARDS = describe(GuardedViews.class);
  private static final MethodTypeDesc TAKES_OBJECT = MethodTypeDesc.of(CD_void, CD_Object);
  private static final MethodTypeDesc GIVES_OBJECT = MethodTypeDesc.of(CD_Object);

  private static final Map<Class<?>, Class<?>> SUBCLASSES = new ConcurrentHashMap<>();
  private static final Map<Class<?>, Constructor<?>> VIEW_MAKERS = new ConcurrentHashMap<>();

  private CollectionClasses() {}

  public static boolean isWrite(String method) {
    return !READS.contains(method) && !VIEWS.contains(method) && !method.equals("clone");
  }

  /** The {@link Freezable} subclass, which has all the constructors of {@code base}. */
  public static Class<?> freezable(Class<?> base) {
    return SUBCLASSES.computeIfAbsent(
        base, _ -> define(nameOf("Freezable", base), out -> writeSubclass(out, base)));
  }

  /** The same by its name, for classes that an earlier process rewrote. */
  static Optional<Class<?>> freezableNamed(String name) {
    return FrozenCollections.FREEZABLE.stream()
        .filter(base -> name.endsWith("." + nameOf("Freezable", base).displayName()))
        .findAny()
        .map(CollectionClasses::freezable);
  }

  /** A {@link GuardedView} that has every public supertype of {@code shown}. */
  static Object view(Object shown, Object root) {
    Constructor<?> maker =
        VIEW_MAKERS.computeIfAbsent(
            shown.getClass(),
            type ->
                define(nameOf("Guarded", type), out -> writeView(out, type)).getConstructors()[0]);
    try {
      return maker.newInstance(shown, root);
    } catch (ReflectiveOperationException e) {
      throw e.getCause() instanceof Error error ? error : new InternalError(e);
    }
  }

  /**
   * The object is frozen if its field refers to itself. So a clone is never frozen, not even while
   * {@code LinkedList.clone} fills it.
   */
  private static void writeSubclass(ClassBuilder out, Class<?> base) {
    ClassDesc self = nameOf("Freezable", base);
    ClassDesc parent = describe(base);
    out.withFlags(ACC_PUBLIC | ACC_SUPER)
        .withSuperclass(parent)
        .withInterfaceSymbols(describe(Freezable.class))
        .withField(FROZEN, CD_Object, ACC_PRIVATE | ACC_TRANSIENT)
        .withMethodBody(
            "freeze$",
            MTD_void,
            ACC_PUBLIC | ACC_FINAL,
            code -> code.aload(0).dup().putfield(self, FROZEN, CD_Object).return_())
        .withMethodBody(
            "isFrozen$",
            MethodTypeDesc.of(CD_boolean),
            ACC_PUBLIC | ACC_FINAL,
            code ->
                code.aload(0)
                    .dup()
                    .getfield(self, FROZEN, CD_Object)
                    .ifThenElse(Opcode.IF_ACMPEQ, CodeBuilder::iconst_1, CodeBuilder::iconst_0)
                    .ireturn());
    for (Constructor<?> constructor : base.getConstructors()) {
      MethodTypeDesc type =
          MethodType.methodType(void.class, constructor.getParameterTypes())
              .describeConstable()
              .orElseThrow();
      out.withMethodBody(
          INIT_NAME,
          type,
          ACC_PUBLIC,
          code ->
              loadArguments(code.aload(0), type).invokespecial(parent, INIT_NAME, type).return_());
    }
    for (Method method : overridable(List.of(base))) {
      if (!method.isBridge() && !READS.contains(method.getName())) {
        MethodTypeDesc type = typeOf(method);
        override(
            out,
            method,
            code -> code.aload(0),
            code ->
                loadArguments(code.aload(0), type).invokespecial(parent, method.getName(), type));
      }
    }
  }

  private static void writeView(ClassBuilder out, Class<?> shown) {
    ClassDesc self = nameOf("Guarded", shown);
    Set<Class<?>> supertypes = new LinkedHashSet<>();
    Class<?> parent = shown;
    for (; !Modifier.isPublic(parent.getModifiers()); parent = parent.getSuperclass()) {
      supertypes.addAll(List.of(parent.getInterfaces()));
    }
    ClassDesc parentName = describe(parent);
    supertypes.add(GuardedView.class);
    out.withFlags(ACC_PUBLIC | ACC_SUPER | ACC_FINAL)
        .withSuperclass(parentName)
        .withInterfaceSymbols(supertypes.stream().map(Platform::describe).toList())
        .withMethodBody(
            INIT_NAME,
            MethodTypeDesc.of(CD_void, CD_Object, CD_Object),
            ACC_PUBLIC,
            code -> {
              code.aload(0).invokespecial(parentName, INIT_NAME, MTD_void);
              code.aload(0).aload(1).putfield(self, "shown", CD_Object);
              code.aload(0).aload(2).putfield(self, "root", CD_Object).return_();
            });
    for (String field : List.of("shown", "root")) {
      out.withField(field, CD_Object, ACC_PRIVATE | ACC_FINAL)
          .withMethodBody(
              field,
              GIVES_OBJECT,
              ACC_PUBLIC,
              code -> code.aload(0).getfield(self, field, CD_Object).areturn());
    }
    supertypes.remove(GuardedView.class);
    supertypes.add(parent);
    for (Method method : overridable(supertypes)) {
      // The JDK's own stream would hand out the spliterator unguarded.
      if (!method.getName().matches("stream|parallelStream")
          && !List.of(method.getParameterTypes()).contains(IntFunction.class)) {
        override(
            out,
            method,
            code -> code.aload(0).getfield(self, "root", CD_Object),
            code -> callShown(code, self, method));
      }
    }
  }

  private static void callShown(CodeBuilder code, ClassDesc self, Method method) {
    Class<?> owner = method.getDeclaringClass();
    MethodTypeDesc type = typeOf(method);
    if (method.getName().equals("equals")) {
      code.aload(0)
          .aload(1)
          .invokestatic(
              GUARDS, "equals", type.insertParameterTypes(0, describe(GuardedView.class)));
    } else {
      code.aload(0).getfield(self, "shown", CD_Object).checkcast(describe(owner));
      loadArguments(code, type)
          .invoke(
              owner.isInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL,
              describe(owner),
              method.getName(),
              type,
              owner.isInterface());
    }
  }

  /** Writes a method that makes the {@code call}, with the barrier that its name asks for. */
  private static void override(
      ClassBuilder out, Method method, Consumer<CodeBuilder> root, Consumer<CodeBuilder> call) {
    String name = method.getName();
    MethodTypeDesc type = typeOf(method);
    out.withMethodBody(
        name,
        type,
        ACC_PUBLIC,
        code -> {
          if (isWrite(name)) {
            root.accept(code);
            code.invokestatic(COLLECTIONS, "writing", TAKES_OBJECT);
          }
          call.accept(code);
          if (name.equals("clone")) {
            code.invokestatic(COLLECTIONS, "cloned", MethodTypeDesc.of(CD_Object, CD_Object))
                .checkcast(type.returnType());
          } else if (VIEWS.contains(name)) {
            root.accept(code);
            Class<?> result = method.getReturnType();
            boolean iterates =
                List.of(Iterator.class, ListIterator.class, Spliterator.class).contains(result);
            ClassDesc kind = iterates ? type.returnType() : CD_Object;
            code.invokestatic(
                    GUARDS,
                    name.endsWith("ntrySet") ? "ofEntries" : "of",
                    MethodTypeDesc.of(kind, kind, CD_Object))
                .checkcast(type.returnType());
          }
          code.return_(TypeKind.from(type.returnType()));
        });
  }

  private static Collection<Method> overridable(Collection<Class<?>> types) {
    Map<String, Method> bySignature = new TreeMap<>();
    types.stream()
        .flatMap(type -> Arrays.stream(type.getMethods()))
        .filter(method -> (method.getModifiers() & (Modifier.STATIC | Modifier.FINAL)) == 0)
        .forEach(m -> bySignature.putIfAbsent(m.getName() + typeOf(m).descriptorString(), m));
    return bySignature.values();
  }

  public static CodeBuilder loadArguments(CodeBuilder code, MethodTypeDesc type) {
    for (int i = 0; i < type.parameterCount(); i++) {
      code.loadLocal(TypeKind.from(type.parameterType(i)), code.parameterSlot(i));
    }
    return code;
  }

  private static Class<?> define(ClassDesc name, Consumer<ClassBuilder> contents) {
    try {
      return MethodHandles.lookup().defineClass(ClassFile.of().build(name, contents));
    } catch (IllegalAccessException e) {
      throw new InternalError(e);
    }
  }

  private static ClassDesc nameOf(String prefix, Class<?> type) {
    String name = type.getName().substring(type.getPackageName().length() + 1);
    return ClassDesc.of(CollectionClasses.class.getPackageName(), prefix + name);
  }

  private static Set<String> names(String text) {
    return Set.of(text.split("\\s+", -1));
  }
}
