package quarry.runtime.sandbox.rewrite;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.classes.AllowList;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.classes.Readers;
import quarry.runtime.sandbox.classes.Rule;
import quarry.runtime.sandbox.support.CollectionClasses;
import quarry.runtime.sandbox.support.EnumHashes;
import quarry.runtime.sandbox.support.Guards;
import quarry.runtime.sandbox.support.HashTables;
import quarry.runtime.sandbox.support.Identity;
import quarry.runtime.sandbox.support.IdentityHashes;
import quarry.runtime.sandbox.support.PerTaskObjects;
import quarry.runtime.sandbox.support.Platform;

/** Writes each instruction of one method in its safe and repeatable form. */
final class InstructionRewriter {
  private static final int MAX_UNGUARDED_LENGTH = 16;
  private static final String IN_LIBRARY =
      ". This is a library's code: do without this part of it, or use another library";
  private static final String IDENTITY_KEY = Platform.STAND_INS + "IdentityHashMap$Key";
  private static final String THREAD_LOCAL = Platform.STAND_INS + "ThreadLocal";
  private static final Pattern HASHES_ITSELF =
      Pattern.compile("(?!java/lang/String\\.).*\\.hashCode\\(\\)I");
  private static final Pattern HASHES_ITS_ARGUMENT =
      Pattern.compile("java/(lang/System.identityH|util/Objects.h)ashCode\\(.*");
  private static final ClassDesc PLAIN = Platform.describe(Identity.Plain.class);

  private final JobClass.Method method;
  private final Reach reach;
  private final StaticTypes statics;
  private final StateBarriers barriers;
  private final @Nullable Outlines outlines;
  private final CollectionSites collections;
  private final CodeBuilder code;
  private final int firstFreeSlot;

  /** How many {@code new Object} wait for their constructor call. */
  private int plainObjectsBegun;

  InstructionRewriter(
      JobClass.Method method,
      Reach reach,
      StaticTypes statics,
      StateBarriers barriers,
      @Nullable Outlines outlines,
      CodeBuilder code,
      int firstFreeSlot) {
    this.method = method;
    this.reach = reach;
    this.statics = statics;
    this.barriers = barriers;
    this.outlines = outlines;
    collections = new CollectionSites(method, reach, code);
    this.code = code;
    this.firstFreeSlot = firstFreeSlot;
  }

  void write(Instruction instruction, int at, int line) {
    if (instruction instanceof InvokeInstruction call && readsAHashCode(call)) {
      SupportCalls.call(code, IdentityHashes.class, "reading").swap();
      writeChecked(instruction, at, line);
      SupportCalls.call(code, IdentityHashes.class, "read");
    } else if (instruction instanceof InvokeInstruction call
        && method.owner.name.equals(THREAD_LOCAL)
        && call.name().equalsString("initialValue")) {
      SupportCalls.call(code.dup().with(call).dup_x1(), PerTaskObjects.class, "noteInitial");
    } else {
      writeChecked(instruction, at, line);
    }
  }

  /** Libraries allow for collisions, but an order by hash codes does not. */
  private boolean readsAHashCode(InvokeInstruction call) {
    boolean isStatic = call.opcode() == Opcode.INVOKESTATIC;
    return call.name().stringValue().endsWith("ashCode")
        && (isStatic ? HASHES_ITS_ARGUMENT : HASHES_ITSELF)
            .matcher(call.owner().asInternalName() + "." + call.name() + call.type())
            .matches()
        && (reach.classes.isAuthors(method.owner.name) || method.name.equals("compareTo"))
        && !method.name.equals("hashCode")
        && !Readers.isGenerated(method);
  }

  private void writeChecked(Instruction instruction, int at, int line) {
    switch (reach.checker.check(instruction)) {
      case Checker.Forbidden(String why) ->
          trap(
              line,
              reach.classes.isAuthors(method.owner.name)
                      || why.contains(" --")
                      || why.contains(IN_LIBRARY)
                  ? why
                  : why + IN_LIBRARY);
      case Checker.Call use -> writeCall((InvokeInstruction) instruction, use);
      case Checker.OwnField(JobClass.Field field) ->
          writeField((FieldInstruction) instruction, field, at, line);
      case Checker.PlatformField(Rule rule) when rule.has("via") ->
          SupportCalls.call(
              code, Objects.requireNonNull(AllowList.substitute(rule, "", List.of())));
      // The only such field that a job may write is the modCount of its own list.
      case Checker.PlatformField _ when instruction.opcode() == Opcode.PUTFIELD -> {
        barriers.guardOwner((FieldInstruction) instruction, at);
        code.with(instruction);
      }
      case Checker.Harmless _ -> writeHarmless(instruction, at);
      case Checker.OwnCall _, Checker.PlatformField _ -> code.with(instruction);
    }
  }

  private void trap(int line, String why) {
    SupportCalls.call(
            code.ldc(method.owner.place(method, line) + " " + why), Guards.class, "forbidden")
        .athrow();
  }

  private void writeCall(InvokeInstruction call, Checker.Call use) {
    String name = call.name().stringValue();
    if (name.equals(INIT_NAME) && use.owner() == Object.class && plainObjectsBegun > 0) {
      plainObjectsBegun--;
      code.invokespecial(PLAIN, INIT_NAME, MTD_void);
    } else if (call.opcode() == Opcode.INVOKESPECIAL
        && Checker.isHashOrText(name, call.typeSymbol())) {
      new AddedMembers(method.owner, reach).callInherited(code, name);
    } else if (name.equals(INIT_NAME) && use.owner() == Enum.class) {
      code.istore(firstFreeSlot).swap().dup_x1().swap().iload(firstFreeSlot).with(call);
      SupportCalls.call(code, EnumHashes.class, "settle");
    } else if (name.equals("identityHashCode") && method.owner.name.equals(IDENTITY_KEY)) {
      SupportCalls.call(code, IdentityHashes.class, "address");
    } else {
      boolean clones =
          name.equals("clone")
              && !call.owner().asSymbol().isArray()
              && call.typeSymbol().returnType().equals(CD_Object);
      if (clones) {
        code.dup();
      }
      collections.writeCall(call, use, owner -> writePlatformCall(call, use, owner));
      if (clones) {
        SupportCalls.call(code, IdentityHashes.class, "cloned");
      } else if (reach.makesArraysOfAddedTypes()
          && call.typeSymbol().returnType().equals(CD_Object.arrayType())) {
        SupportCalls.call(code.dup(), HashTables.class, "filled");
      }
    }
  }

  private void writePlatformCall(InvokeInstruction call, Checker.Call use, ClassDesc owner) {
    var checks =
        new PlatformCall.Checks(reach.generators().hasMarks, reach.makesArraysOfAddedTypes());
    boolean constructs =
        call.name().equalsString(INIT_NAME)
            && !call.owner().name().equalsString(method.owner.superName);
    if (outlines == null
        || use.rule().hasFixedPrice()
        || (call.opcode() == Opcode.INVOKESPECIAL && !constructs)) {
      new PlatformCall(code, call, use, firstFreeSlot, checks).write(owner);
      return;
    }
    MethodTypeDesc given = call.typeSymbol();
    MethodTypeDesc type =
        constructs
            ? given.changeReturnType(owner)
            : call.opcode() == Opcode.INVOKESTATIC ? given : given.insertParameterTypes(0, owner);
    outlines.call(
        code,
        call.opcode() + owner.descriptorString() + call.name(),
        type,
        body -> {
          CollectionClasses.loadArguments(constructs ? body.new_(owner).dup() : body, type);
          new PlatformCall(body, call, use, 0, checks).write(owner);
        });
    if (constructs) {
      // No method can be given the object that was begun here, so it is dropped.
      code.dup_x2().pop().pop2();
    }
  }

  private void writeField(FieldInstruction access, JobClass.Field field, int at, int line) {
    boolean isStaticAccess =
        access.opcode() == Opcode.GETSTATIC || access.opcode() == Opcode.PUTSTATIC;
    if (isStaticAccess != field.isStatic()) {
      trap(line, "mistakes " + field.id() + " for another kind of field: compile the job again");
    } else if (field.isStatic()) {
      barriers.writeStatic(access, field);
    } else if (!field.is(AccessFlag.FINAL)) {
      barriers.writeInstance(access, field, at);
    } else if (access.opcode() == Opcode.GETFIELD
        || method.operands().writesOwnFieldInConstructor(at)) {
      code.with(access);
    } else if (method.name.equals(INIT_NAME) && method.operands().keepsThisInSlotZero()) {
      requireOwnObject(TypeKind.from(access.typeSymbol()));
      code.with(access);
    } else {
      trap(line, "writes the final field " + field.id());
    }
  }

  private void requireOwnObject(TypeKind value) {
    code.storeLocal(value, firstFreeSlot).dup().aload(0);
    code.ifThenElse(Opcode.IF_ACMPEQ, CodeBuilder::iconst_1, CodeBuilder::iconst_0);
    SupportCalls.call(code, Guards.class, "ownField").loadLocal(value, firstFreeSlot);
  }

  private void writeHarmless(Instruction instruction, int at) {
    switch (instruction) {
      case NewObjectInstruction creation -> {
        ClassDesc type = creation.className().asSymbol();
        plainObjectsBegun += type.equals(CD_Object) ? 1 : 0;
        code.new_(type.equals(CD_Object) ? PLAIN : PlatformCall.made(type));
        collections.begin(PlatformCall.made(type), at);
      }
      case ReturnInstruction exit when exit.typeKind() == TypeKind.REFERENCE -> {
        collections.writeBeforeReturn();
        code.with(exit);
      }
      case NewPrimitiveArrayInstruction creation ->
          newArray(creation, creation.typeKind().upperBound(), at);
      case NewReferenceArrayInstruction creation -> newArray(creation, CD_Object, at);
      case NewMultiArrayInstruction creation -> newArrays(creation);
      case TypeCheckInstruction test
          when HashTables.mayBeAdded(Platform.find(test.type().asInternalName())) ->
          testType(test);
      case ArrayStoreInstruction store -> storeElement(store, at);
      // JDK 25's stack map generator loops forever on a method that ends in a switch without cases.
      case LookupSwitchInstruction lookup when lookup.cases().isEmpty() ->
          code.pop().goto_(lookup.defaultTarget());
      // A step has one thread, and a lock on a string or a class would be shared with other jobs.
      case MonitorInstruction _ ->
          SupportCalls.call(code, Objects.class, "requireNonNull", CD_Object).pop();
      case BranchInstruction branch when comparesValues(branch, at) ->
          SupportCalls.call(code, Identity.class, "same")
              .branch(
                  branch.opcode() == Opcode.IF_ACMPEQ ? Opcode.IFNE : Opcode.IFEQ, branch.target());
      default -> code.with(instruction);
    }
  }

  private void testType(TypeCheckInstruction test) {
    code.ldc(test.type()).swap();
    if (test.opcode() == Opcode.INSTANCEOF) {
      SupportCalls.call(code, HashTables.class, "isInstance");
    } else {
      SupportCalls.call(code, HashTables.class, "cast").with(test);
    }
  }

  private boolean comparesValues(BranchInstruction branch, int at) {
    return (branch.opcode() == Opcode.IF_ACMPEQ || branch.opcode() == Opcode.IF_ACMPNE)
        && !(method.operands().source(at) instanceof FieldInstruction last
            && reach.classes.isEnum(last.typeSymbol()));
  }

  private void newArray(Instruction creation, ClassDesc element, int at) {
    // The instruction's own price covers a short literal, of which a table may have thousands.
    if (!(method.operands().source(at) instanceof ConstantInstruction constant
        && constant.constantValue() instanceof Integer length
        && length <= MAX_UNGUARDED_LENGTH)) {
      code.dup().loadConstant(PlatformCall.elementBytes(element.arrayType()));
      SupportCalls.call(code, Guards.class, "newArray");
    }
    code.with(creation);
  }

  private void newArrays(NewMultiArrayInstruction creation) {
    int dimensions = creation.dimensions();
    ClassDesc innermost = creation.arrayType().asSymbol();
    for (int i = dimensions - 1; i >= 0; i--) {
      code.istore(firstFreeSlot + i);
      innermost = i > 0 ? innermost.componentType() : innermost;
    }
    code.loadConstant(dimensions).newarray(TypeKind.INT);
    for (int i = 0; i < dimensions; i++) {
      code.dup().loadConstant(i).iload(firstFreeSlot + i).iastore();
    }
    SupportCalls.call(
        code.loadConstant(PlatformCall.elementBytes(innermost)), Guards.class, "newArrays");
    for (int i = 0; i < dimensions; i++) {
      code.iload(firstFreeSlot + i);
    }
    code.with(creation);
  }

  private void storeElement(ArrayStoreInstruction store, int at) {
    TypeKind kind = store.typeKind();
    if (kind == TypeKind.REFERENCE && reach.makesArraysOfAddedTypes()) {
      code.astore(firstFreeSlot).dup2().pop().aload(firstFreeSlot);
      SupportCalls.call(code, HashTables.class, "storing").aload(firstFreeSlot);
    }
    if (!needsGuard(store, at)) {
      code.with(store);
    } else if (outlines == null || kind == TypeKind.BYTE) {
      storeGuarded(code, store, firstFreeSlot);
    } else {
      ClassDesc element = kind.upperBound();
      MethodTypeDesc type = MethodTypeDesc.of(CD_void, element.arrayType(), CD_int, element);
      outlines.call(
          code,
          "store",
          type,
          body -> storeGuarded(CollectionClasses.loadArguments(body, type), store, 0));
    }
  }

  private static void storeGuarded(CodeBuilder code, ArrayStoreInstruction store, int freeSlot) {
    guard(code.storeLocal(store.typeKind(), freeSlot).dup2().pop(), store);
    code.loadLocal(store.typeKind(), freeSlot).with(store);
  }

  private boolean needsGuard(ArrayStoreInstruction store, int at) {
    return statics.tableKinds.contains(store.typeKind()) && !method.operands().storesToNewArray(at);
  }

  private static void guard(CodeBuilder code, ArrayStoreInstruction store) {
    if (store.typeKind() == TypeKind.BYTE) {
      SupportCalls.call(code, Guards.class, "writingBytes");
    } else {
      SupportCalls.call(code, Guards.class, "writing", store.typeKind().upperBound().arrayType());
    }
  }
}
