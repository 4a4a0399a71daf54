package quarry.runtime.sandbox.rewrite;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.EnclosingMethodAttribute;
import java.lang.classfile.attribute.InnerClassesAttribute;
import java.lang.classfile.attribute.NestHostAttribute;
import java.lang.classfile.attribute.NestMembersAttribute;
import java.lang.classfile.attribute.PermittedSubclassesAttribute;
import java.lang.classfile.attribute.RecordAttribute;
import java.lang.classfile.attribute.SignatureAttribute;
import java.lang.classfile.attribute.SourceFileAttribute;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.classes.Callees;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.LinkedMethods;
import quarry.runtime.sandbox.classes.PerTaskFields;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.support.AddedNames;
import quarry.runtime.sandbox.support.CollectionClasses;
import quarry.runtime.sandbox.support.Guards;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.Platform;

/**
 * Writes the classes that really run. Each is built anew from the parts that were checked, so
 * whatever else the original holds never reaches the JVM, whose verifier then checks the result.
 */
public final class ClassRewriter {
  private final Reach reach;
  private final FuelPlan.Planner planner;
  public final StaticTypes statics;
  private final StaticLayout layout;
  private final ClassFile files;

  public ClassRewriter(Reach reach, Callees callees) {
    this.reach = reach;
    planner = new FuelPlan.Planner(reach, callees);
    layout = new StaticLayout(reach);
    statics = new StaticTypes(reach);
    files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(this::hierarchyOf));
  }

  /** The class files of the job and of its holders, by {@link Class#getName() name}. */
  public Map<String, byte[]> rewriteAll() {
    Map<String, byte[]> classFiles = new TreeMap<>();
    for (JobClass type : reach.present()) {
      classFiles.put(type.displayName(), rewrite(type));
      Holder holder = layout.holderOf(type);
      if (holder != null) {
        classFiles.put(
            type.displayName() + PerTaskFields.HOLDER_SUFFIX,
            files.build(holder.type, holder::write));
      }
    }
    return classFiles;
  }

  private byte[] rewrite(JobClass type) {
    Set<JobClass.Method> tooLong = new HashSet<>();
    while (true) {
      try {
        return files.build(type.type(), out -> write(type, tooLong, out));
      } catch (IllegalArgumentException e) {
        JobClass.Method method =
            tooLongIn(type, String.valueOf(e.getMessage())).orElseThrow(() -> e);
        if (!tooLong.add(method)) {
          throw new IllegalArgumentException(
              type.place(method, method.firstLine())
                  + " passes the JVM's 64 KiB for a method once the sandbox adds its checks: split it,"
                  + " or ship a table with --input",
              e);
        }
      }
    }
  }

  /** The ClassFile API names the method only in its message. */
  private static Optional<JobClass.Method> tooLongIn(JobClass type, String message) {
    return type.methods.values().stream()
        .filter(it ->
            message.startsWith("Code length")
                && message.endsWith(" " + it.name + it.type.displayDescriptor()))
        .max(Comparator.comparingInt(it -> it.code().size()));
  }

  private void write(JobClass type, Set<JobClass.Method> tooLong, ClassBuilder out) {
    var outlines = new Outlines(type);
    var added = new AddedMembers(type, reach);
    List<ClassDesc> interfaces = new ArrayList<>(added.interfaces());
    type.interfaceNames.forEach(name -> interfaces.add(ClassDesc.ofInternalName(name)));
    int flags = type.model.flags().flagsMask();
    out.withVersion(ClassFile.JAVA_25_VERSION, 0)
        // Old compilers set these flags in ways that a class of this version may not.
        .withFlags(
            type.is(AccessFlag.INTERFACE)
                ? (flags | ClassFile.ACC_ABSTRACT) & ~ClassFile.ACC_SUPER
                : flags)
        .withSuperclass(CollectionSites.extended(ClassDesc.ofInternalName(type.superName)))
        .withInterfaceSymbols(interfaces);
    type.model.elementStream().filter(ClassRewriter::isKept).forEach(out::with);
    type.fields.values().forEach(field -> writeField(field, out));
    for (JobClass.Method method : type.methods.values()) {
      if (reach.isReached(method) && added.makesTheOnlyOne(method)) {
        added.writeTheOnlyOne(method, out);
      } else if (reach.isReached(method)) {
        writeMethod(method, tooLong.contains(method) ? outlines : null, out);
      }
    }
    LinkedMethods.hiddenIn(type, reach.classes).stream()
        .filter(hidden -> reach.isReached(hidden.method()))
        .forEach(hidden -> writeCallOfDefault(hidden.method(), hidden.through(), out));
    outlines.write(out);
    added.write(out);
    layout.writeFlags(type, out);
  }

  private static void writeCallOfDefault(
      JobClass.Method method, JobClass through, ClassBuilder out) {
    out.withMethodBody(
        method.name,
        method.type,
        ClassFile.ACC_PUBLIC | ClassFile.ACC_SYNTHETIC,
        code ->
            CollectionClasses.loadArguments(code.aload(0), method.type)
                .invokespecial(through.type(), method.name, method.type, true)
                .return_(TypeKind.from(method.type.returnType())));
  }

  /** For the stack maps of rewritten code. */
  private ClassHierarchyInfo hierarchyOf(ClassDesc type) {
    JobClass own = reach.classes.find(Platform.internalName(type));
    if (own != null) {
      return own.is(AccessFlag.INTERFACE)
          ? ClassHierarchyInfo.ofInterface()
          : ClassHierarchyInfo.ofClass(
              CollectionSites.extended(ClassDesc.ofInternalName(own.superName)));
    }
    Class<?> known =
        type.packageName().equals(Meter.class.getPackageName())
            ? Platform.load(Platform.internalName(type).replace('/', '.'))
            : Platform.find(Platform.internalName(type));
    if (known == null) {
      return ClassHierarchyInfo.ofClass(ConstantDescs.CD_Object);
    }
    Class<?> superclass = known.getSuperclass();
    return known.isInterface()
        ? ClassHierarchyInfo.ofInterface()
        : ClassHierarchyInfo.ofClass(superclass == null ? null : Platform.describe(superclass));
  }

  private static boolean isKept(ClassElement element) {
    return switch (element) {
      case SourceFileAttribute _, SignatureAttribute _, RecordAttribute _ -> true;
      case NestHostAttribute _, NestMembersAttribute _, PermittedSubclassesAttribute _ -> true;
      case InnerClassesAttribute _, EnclosingMethodAttribute _ -> true;
      default -> false;
    };
  }

  private void writeField(JobClass.Field field, ClassBuilder out) {
    if (reach.classes.problemWith(field.type()) == null
        && !(field.isStatic() && field.isPerTask())) {
      out.withField(
          field.model().fieldName().stringValue(),
          field.model().fieldTypeSymbol(),
          builder -> {
            builder.withFlags(field.model().flags().flagsMask());
            field.model().findAttribute(Attributes.constantValue()).ifPresent(builder::with);
          });
    }
  }

  private void writeMethod(JobClass.Method method, @Nullable Outlines outlines, ClassBuilder out) {
    int flags =
        method == method.owner.perTaskInitialiser()
            ? ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC
            : method.model.flags().flagsMask()
                & ~(ClassFile.ACC_SYNCHRONIZED | ClassFile.ACC_NATIVE);
    if (Checker.isHashOrText(method.name, method.type) && !method.isVirtual()) {
      throw new IllegalArgumentException(method.name + " is static or private");
    }
    out.withMethod(
        method.name,
        method.type,
        flags,
        builder -> {
          // Command-line arguments are parsed, and named in errors, by a constructor's parameters.
          method.model.findAttribute(Attributes.methodParameters()).ifPresent(builder::with);
          method.model.findAttribute(Attributes.signature()).ifPresent(builder::with);
          if (!method.is(AccessFlag.ABSTRACT)) {
            builder.withCode(code -> writeCode(method, outlines, code));
          }
        });
    FuelPlan twin = method.code().isEmpty() ? null : planner.of(method).twin();
    if (twin != null) {
      out.withMethodBody(
          method.name + AddedNames.RESERVED,
          method.type,
          (flags & ClassFile.ACC_STATIC) | ClassFile.ACC_PRIVATE | ClassFile.ACC_SYNTHETIC,
          code -> new MethodRewriter(method, reach, twin, statics, layout, outlines, code).write());
    }
  }

  private void writeCode(JobClass.Method method, @Nullable Outlines outlines, CodeBuilder code) {
    if (method.code().isEmpty()) {
      code.ldc(method.owner.place(method, 0) + " is native: write it in Java");
      SupportCalls.call(code, Guards.class, "forbidden").athrow();
    } else {
      new MethodRewriter(method, reach, planner.of(method), statics, layout, outlines, code)
          .write();
    }
  }
}
