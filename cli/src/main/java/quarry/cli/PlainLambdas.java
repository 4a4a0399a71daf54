package quarry.cli;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.io.IOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.NestHostAttribute;
import java.lang.classfile.attribute.NestMembersAttribute;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Runs at the build: gives each capturing lambda in a peer's classes an ordinary class. A peer has
 * only the quick compiler, under which the JDK's own way makes each with a call into the JVM.
 */
public final class PlainLambdas {
  private static final List<String> PACKAGES = List.of("quarry/core", "quarry/peer");
  private static final ClassFile FILES = ClassFile.of();
  private static final String FACTORY = "of";

  /** The new classes of each nest, by its host's file. */
  private final Map<Path, List<ClassDesc>> members = new TreeMap<>();

  private final FileSystem jar;

  private PlainLambdas(FileSystem jar) {
    this.jar = jar;
  }

  /** The jar's classes must be on the class path too. */
  public static void main(String[] args) throws IOException {
    try (FileSystem jar = FileSystems.newFileSystem(Path.of(args[0]))) {
      PlainLambdas lambdas = new PlainLambdas(jar);
      for (String folder : PACKAGES) {
        try (Stream<Path> files = Files.walk(jar.getPath(folder))) {
          for (Path file : files.filter(it -> it.toString().endsWith(".class")).sorted().toList()) {
            lambdas.replaceIn(file);
          }
        }
      }
      for (Map.Entry<Path, List<ClassDesc>> nest : lambdas.members.entrySet()) {
        admit(nest.getKey(), nest.getValue());
      }
    }
  }

  private void replaceIn(Path file) throws IOException {
    ClassModel model = FILES.parse(file);
    ClassDesc host =
        model
            .findAttribute(Attributes.nestHost())
            .map(NestHostAttribute::nestHost)
            .orElse(model.thisClass())
            .asSymbol();
    List<Lambda> lambdas = new ArrayList<>();
    byte[] replaced =
        FILES.transformClass(
            model,
            ClassTransform.transformingMethodBodies((code, part) -> {
              if (part instanceof InvokeDynamicInstruction site && Lambda.captures(site)) {
                String name = model.thisClass().asInternalName() + "$$Closure" + lambdas.size();
                lambdas.add(new Lambda(ClassDesc.ofInternalName(name), site));
                code.invokestatic(lambdas.getLast().self, FACTORY, site.typeSymbol());
              } else {
                code.with(part);
              }
            }));
    for (Lambda lambda : lambdas) {
      Files.write(fileOf(lambda.self), lambda.build(host));
      members.computeIfAbsent(fileOf(host), _ -> new ArrayList<>()).add(lambda.self);
    }
    if (!lambdas.isEmpty()) {
      Files.write(file, replaced);
    }
  }

  /** Members of a nest may call its private methods, which hold the lambdas' bodies. */
  private static void admit(Path host, List<ClassDesc> added) throws IOException {
    ClassModel model = FILES.parse(host);
    Stream<ClassDesc> present =
        model.findAttribute(Attributes.nestMembers()).stream()
            .flatMap(it -> it.nestMembers().stream())
            .map(ClassEntry::asSymbol);
    var all = NestMembersAttribute.ofSymbols(Stream.concat(present, added.stream()).toList());
    Files.write(
        host,
        FILES.transformClass(
            model,
            ClassTransform.dropping(NestMembersAttribute.class::isInstance)
                .andThen(ClassTransform.endHandler(out -> out.with(all)))));
  }

  private Path fileOf(ClassDesc type) {
    return jar.getPath(type.packageName().replace('.', '/'), type.displayName() + ".class");
  }

  /** The class that stands for one call of {@link java.lang.invoke.LambdaMetafactory}. */
  private record Lambda(ClassDesc self, InvokeDynamicInstruction site) {
    static boolean captures(InvokeDynamicInstruction site) {
      return site.bootstrapMethod().methodName().equals("metafactory")
          && site.typeSymbol().parameterCount() > 0;
    }

    byte[] build(ClassDesc host) {
      List<ClassDesc> captured = site.typeSymbol().parameterList();
      MethodTypeDesc constructor = MethodTypeDesc.of(CD_void, captured);
      return FILES.build(
          self,
          out -> {
            out.withFlags(ACC_FINAL | ACC_SYNTHETIC)
                .withInterfaceSymbols(site.typeSymbol().returnType())
                .with(NestHostAttribute.of(host));
            for (int i = 0; i < captured.size(); i++) {
              out.withField("c" + i, captured.get(i), ACC_PRIVATE | ACC_FINAL);
            }
            out.withMethodBody(
                INIT_NAME,
                constructor,
                ACC_PRIVATE,
                code -> {
                  code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void);
                  for (int i = 0; i < captured.size(); i++) {
                    load(code.aload(0), constructor, i).putfield(self, "c" + i, captured.get(i));
                  }
                  code.return_();
                });
            out.withMethodBody(
                FACTORY,
                site.typeSymbol(),
                ACC_STATIC,
                code -> {
                  code.new_(self).dup();
                  for (int i = 0; i < captured.size(); i++) {
                    load(code, constructor, i);
                  }
                  code.invokespecial(self, INIT_NAME, constructor).areturn();
                });
            out.withMethodBody(site.name().stringValue(), typeAt(0), ACC_PUBLIC, this::forward);
          });
    }

    private void forward(CodeBuilder code) {
      MethodTypeDesc erased = typeAt(0);
      MethodTypeDesc exact = typeAt(2);
      var body = (DirectMethodHandleDesc) site.bootstrapArgs().get(1);
      MethodTypeDesc takes = body.invocationType();
      MethodTypeDesc declared = MethodTypeDesc.ofDescriptor(body.lookupDescriptor());
      if (body.kind() == DirectMethodHandleDesc.Kind.CONSTRUCTOR) {
        code.new_(body.owner()).dup();
      }
      int captured = site.typeSymbol().parameterCount();
      for (int i = 0; i < captured; i++) {
        code.aload(0).getfield(self, "c" + i, site.typeSymbol().parameterType(i));
      }
      for (int i = 0; i < erased.parameterCount(); i++) {
        convert(load(code, erased, i), erased.parameterType(i), exact.parameterType(i));
        convert(code, exact.parameterType(i), takes.parameterType(captured + i));
      }
      switch (body.kind()) {
        case STATIC, INTERFACE_STATIC ->
            code.invokestatic(body.owner(), body.methodName(), declared, body.isOwnerInterface());
        case VIRTUAL -> code.invokevirtual(body.owner(), body.methodName(), declared);
        case INTERFACE_VIRTUAL -> code.invokeinterface(body.owner(), body.methodName(), declared);
        case CONSTRUCTOR -> code.invokespecial(body.owner(), INIT_NAME, declared);
        default -> throw new IllegalArgumentException(self + " calls " + body);
      }
      if (!erased.returnType().equals(CD_void)) {
        convert(code, takes.returnType(), exact.returnType());
      }
      code.return_(TypeKind.from(erased.returnType()));
    }

    private MethodTypeDesc typeAt(int argument) {
      return (MethodTypeDesc) site.bootstrapArgs().get(argument);
    }

    private static CodeBuilder load(CodeBuilder code, MethodTypeDesc method, int parameter) {
      TypeKind kind = TypeKind.from(method.parameterType(parameter));
      return code.loadLocal(kind, code.parameterSlot(parameter));
    }

    private static void convert(CodeBuilder code, ClassDesc from, ClassDesc to) {
      if (from.isPrimitive() && to.isPrimitive()) {
        code.conversion(TypeKind.from(from), TypeKind.from(to));
      } else if (from.isPrimitive()) {
        code.invokestatic(boxOf(from), "valueOf", MethodTypeDesc.of(boxOf(from), from));
      } else if (to.isPrimitive()) {
        boolean isNumber = !List.of("Z", "C").contains(to.descriptorString());
        ClassDesc box = isNumber ? ClassDesc.of("java.lang.Number") : boxOf(to);
        code.checkcast(box).invokevirtual(box, to.displayName() + "Value", MethodTypeDesc.of(to));
      } else if (!from.equals(to) && !to.equals(CD_Object)) {
        code.checkcast(to);
      }
    }

    private static ClassDesc boxOf(ClassDesc primitive) {
      Class<?> type = Class.forPrimitiveName(primitive.displayName());
      return ClassDesc.of(java.lang.invoke.MethodType.methodType(type).wrap().returnType().getName());
    }
  }
}
