package quarry.runtime.sandbox.support;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Integer;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_float;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassSignature;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.Signature.ClassTypeSig;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.SignatureAttribute;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Scanner;
import java.util.function.Consumer;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that decides which keys get into the trees of the JDK's hash tables. Such a tree
 * finds keys by {@code compareTo}, which need not hold still in keys that collide only in the
 * sandbox, and addresses decide when it forms. So only a bucket of the JDK's own comparable values,
 * such as numbers and strings, becomes one, or of {@link ValueKeys} in a table that has never held
 * a key which may hash by its address. Any other is a list. See journal/buckets.md.
 */
public final class Buckets {
  private static final String COMPARABLE = "java/lang/Comparable";
  private static final ClassDesc MAP = ClassDesc.of("java.util.HashMap");
  private static final ClassDesc NODE = MAP.nested("Node");
  private static final ClassDesc TREE = MAP.nested("TreeNode");

  /** A loaded class can get no new field, so any other load factor marks a table as mixed. */
  private static final float UNMIXED = 0.75f;

  private static volatile boolean isInstalled;

  private Buckets() {}

  /**
   * A job's class as this JVM may load it. A submitter's own program has no agent, and yet runs the
   * root's constructor. The JDK's trees call no {@code compareTo} of a raw {@code Comparable}.
   */
  static byte[] safeForTrees(byte[] classFile) {
    if (isInstalled) {
      return classFile;
    }
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(classFile),
            (out, element) ->
                out.with(
                    element instanceof SignatureAttribute generics
                        ? withRawComparable(generics)
                        : element));
  }

  private static SignatureAttribute withRawComparable(SignatureAttribute generics) {
    if (!generics.signature().stringValue().contains(COMPARABLE)) {
      return generics;
    }
    ClassSignature old = generics.asClassSignature();
    return SignatureAttribute.of(
        ClassSignature.of(
            old.typeParameters(),
            old.superclassSignature(),
            old.superinterfaceSignatures().stream()
                .map(it -> it.className().equals(COMPARABLE) ? ClassTypeSig.of(COMPARABLE) : it)
                .toArray(ClassTypeSig[]::new)));
  }

  /** An agent's jar for one JVM that has this class on its class path, but not in a build's jar. */
  public static Path temporaryJar() throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", Buckets.class.getName());
    manifest.getMainAttributes().putValue("Can-Redefine-Classes", "true");
    Path jar = Files.createTempFile("quarry-agent", ".jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    return jar.toAbsolutePath();
  }

  /** For {@code java -jar}, which unlike {@code -javaagent} takes any path. */
  public static void agentmain(String unused, Instrumentation jvm)
      throws IOException, ClassNotFoundException, UnmodifiableClassException {
    premain(null, jvm);
  }

  /** {@code spentJar} is the file that {@link #temporaryJar} wrote, if it named this agent. */
  public static void premain(@Nullable String spentJar, Instrumentation jvm)
      throws IOException, ClassNotFoundException, UnmodifiableClassException {
    jvm.redefineClasses(ChangedJdk.classes().toArray(new ClassDefinition[0]));
    isInstalled = true;
    if (spentJar != null) {
      boolean _ = new File(spentJar).delete();
    }
  }

  static List<ClassDefinition> changeClasses() throws IOException, ClassNotFoundException {
    CodeTransform sameAddress =
        (code, element) -> {
          if (element instanceof InvokeInstruction call
              && call.name().equalsString("identityHashCode")) {
            code.pop().iconst_0();
          } else {
            code.with(element);
          }
        };
    List<ClassDefinition> classes = new ArrayList<>();
    for (String name : JdkRecursion.CLASSES) {
      classes.add(changed(Class.forName(name), JdkRecursion.reporting(name)));
    }
    Collections.addAll(
        classes,
        changed(Scanner.class, inMethod("makeSpace", JdkRecursion.reportingNewBuffers())),
        changed(
            HashMap.class,
            inMethod("treeifyBin", startingWith(Buckets::stayAList)),
            inMethod("putVal", startingWith(code -> noteMixing(code, 2))),
            inMethod("computeIfAbsent", startingWith(code -> noteMixing(code, 1))),
            inMethod("compute", startingWith(code -> noteMixing(code, 1))),
            inMethod("merge", startingWith(code -> noteMixing(code, 1)))),
        changed(
            Class.forName("java.util.HashMap$TreeNode"),
            inMethod("putTreeVal", startingWith(Buckets::becomeAList)),
            inMethod("tieBreakOrder", sameAddress)));
    return classes;
  }

  /** Begins {@code treeifyBin(table, hash)}: returns if any key of the bucket is not for a tree. */
  private static void stayAList(CodeBuilder code) {
    int node = code.allocateLocal(TypeKind.REFERENCE);
    Label stay = code.newLabel();
    Label original = code.newLabel();
    loadTableAndIndex(code, 1, 2).aaload().astore(node);
    Label next = code.newBoundLabel();
    code.aload(node).ifnull(original);
    unlessForTrees(
        code,
        0,
        it -> it.aload(node).getfield(NODE, "hash", CD_int),
        it -> it.aload(node).getfield(NODE, "key", CD_Object),
        stay);
    code.aload(node).getfield(NODE, "next", NODE).astore(node).goto_(next);
    code.labelBinding(stay).return_().labelBinding(original);
  }

  /**
   * Begins {@code putTreeVal(map, table, hash, key, value)}: a new key that is not for a tree turns
   * the bucket back into a list.
   */
  private static void becomeAList(CodeBuilder code) {
    Label other = code.newLabel();
    Label original = code.newLabel();
    unlessForTrees(code, 1, it -> it.iload(3), it -> it.aload(4), other);
    code.goto_(original).labelBinding(other);
    code.aload(0).iload(3).aload(4);
    code.invokevirtual(TREE, "getTreeNode", MethodTypeDesc.of(TREE, CD_int, CD_Object));
    Label done = code.newLabel();
    code.dup().ifnonnull(done);
    loadTableAndIndex(code, 2, 3).aload(1).iload(3).aload(4).aload(5);
    loadTableAndIndex(code, 2, 3).aaload().checkcast(TREE).aload(1);
    code.invokevirtual(TREE, "untreeify", MethodTypeDesc.of(NODE, MAP));
    code.invokevirtual(MAP, "newNode", MethodTypeDesc.of(NODE, CD_int, CD_Object, CD_Object, NODE));
    code.aastore().labelBinding(done).areturn().labelBinding(original);
  }

  private static CodeBuilder loadTableAndIndex(CodeBuilder code, int table, int hash) {
    return code.aload(table).dup().arraylength().iconst_1().isub().iload(hash).iand();
  }

  /** Begins a method that adds a key: the first that may hash by its address ends all trees. */
  private static void noteMixing(CodeBuilder code, int key) {
    Label mixes = code.newLabel();
    Label original = code.newLabel();
    code.aload(key).ifnull(original);
    code.aload(key).instanceOf(ClassDesc.of("java.lang.Comparable")).ifeq(mixes);
    code.aload(key).instanceOf(ClassDesc.of("java.lang.Enum")).ifeq(original);
    ifMixed(code.labelBinding(mixes), 0, original);
    code.aload(0).loadConstant(Math.nextUp(UNMIXED));
    code.invokestatic(
        MAP.nested("UnsafeHolder"), "putLoadFactor", MethodTypeDesc.of(CD_void, MAP, CD_float));
    int table = code.allocateLocal(TypeKind.REFERENCE);
    int index = code.allocateLocal(TypeKind.INT);
    code.aload(0).getfield(MAP, "table", NODE.arrayType()).dup().astore(table).ifnull(original);
    code.aload(table).arraylength().istore(index);
    Label next = code.newBoundLabel();
    code.iinc(index, -1).iload(index).iflt(original);
    code.aload(table).iload(index).aaload().instanceOf(TREE).ifeq(next);
    code.aload(table).iload(index).dup2().aaload().checkcast(TREE).aload(0);
    code.invokevirtual(TREE, "untreeify", MethodTypeDesc.of(NODE, MAP)).aastore().goto_(next);
    code.labelBinding(original);
  }

  private static void ifMixed(CodeBuilder code, int map, Label target) {
    code.aload(map)
        .getfield(MAP, "loadFactor", CD_float)
        .loadConstant(UNMIXED)
        .fcmpl()
        .ifne(target);
  }

  /** The JDK cannot name the runtime's classes, so it asks the key's {@link JobClassLoader}. */
  private static void unlessForTrees(
      CodeBuilder code,
      int map,
      Consumer<CodeBuilder> hash,
      Consumer<CodeBuilder> key,
      Label target) {
    ClassDesc judge = ClassDesc.of("java.util.function.BiPredicate");
    int loader = code.allocateLocal(TypeKind.REFERENCE);
    Label fits = code.newLabel();
    key.accept(code);
    code.instanceOf(ClassDesc.of("java.lang.Comparable")).ifeq(target);
    key.accept(code);
    code.invokevirtual(CD_Object, "getClass", MethodTypeDesc.of(CD_Class))
        .invokevirtual(
            CD_Class, "getClassLoader", MethodTypeDesc.of(ClassDesc.of("java.lang.ClassLoader")));
    code.dup().astore(loader).ifnull(fits);
    ifMixed(code, map, target);
    code.aload(loader).instanceOf(judge).ifeq(target).aload(loader).checkcast(judge);
    key.andThen(hash).accept(code);
    code.invokestatic(CD_Integer, "valueOf", MethodTypeDesc.of(CD_Integer, CD_int));
    code.invokeinterface(judge, "test", MethodTypeDesc.of(CD_boolean, CD_Object, CD_Object));
    code.ifeq(target).labelBinding(fits);
  }

  private static CodeTransform startingWith(Consumer<CodeBuilder> start) {
    return new CodeTransform() {
      @Override
      public void atStart(CodeBuilder code) {
        start.accept(code);
      }

      @Override
      public void accept(CodeBuilder code, CodeElement element) {
        code.with(element);
      }
    };
  }

  private static ClassTransform inMethod(String name, CodeTransform change) {
    return ClassTransform.transformingMethodBodies(
        method -> method.methodName().equalsString(name), change);
  }

  /** The changes take turns, since {@code andThen} would want a method that fits both filters. */
  private static ClassDefinition changed(Class<?> type, ClassTransform... changes)
      throws IOException {
    try (InputStream in =
        type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      ClassFile files = ClassFile.of();
      byte[] bytes = in.readAllBytes();
      for (ClassTransform change : changes) {
        bytes = files.transformClass(files.parse(bytes), change);
      }
      return new ClassDefinition(type, bytes);
    }
  }
}
