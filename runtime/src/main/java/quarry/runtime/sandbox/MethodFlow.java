package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Executable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.api.Inputs;
import quarry.runtime.sandbox.Aliases.Cell;
import quarry.runtime.sandbox.Aliases.Part;
import quarry.runtime.sandbox.Aliases.Thing;
import quarry.runtime.sandbox.WriteTarget.Source;
import quarry.runtime.sandbox.WriteTracer.Place;
import quarry.runtime.sandbox.WriteTracer.Write;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.DataFlow;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.support.Platform;

/** How objects flow through one of a job's methods, for {@link GivenWrites}. */
final class MethodFlow {
  /** With the receiver. */
  final List<Cell> parameters;

  final Cell result;

  private final GivenWrites job;
  private final Aliases aliases;
  private final JobClass.Method method;
  private final List<Object> path;
  private final ReplacedParts replaced;

  /** By origin. */
  private final Map<Integer, Cell> values = new HashMap<>();

  /** The same for copies, once their parts are replaced. */
  private final Map<Integer, Thing> finishedCopies = new HashMap<>();

  MethodFlow(GivenWrites job, JobClass.Method method, List<Object> path) {
    this.job = job;
    this.method = method;
    this.path = path;
    aliases = job.aliases;
    replaced = job.sites.replacedIn(method);
    result = aliases.cell();
    parameters =
        IntStream.range(0, method.operandCount())
            .mapToObj(i -> value(DataFlow.parameter(method.slotOfOperand(i))))
            .toList();
    for (int i = 0; i < method.code().size(); i++) {
      int at = i;
      if (method.code().get(at) instanceof Instruction instruction) {
        aliases.later(() -> visit(at, instruction));
      }
    }
  }

  private Cell value(int origin) {
    return values.computeIfAbsent(origin, _ -> aliases.cell());
  }

  /** Empty in code that never runs. */
  private Cell operand(int at, int index) {
    Cell operand = aliases.cell();
    if (index >= method.values().operandsOf(at).size()) {
      return operand;
    }
    Set<Integer> origins = replaced.originsOf(at, index);
    if (origins.isEmpty()) {
      return job.thrown;
    }
    for (int origin : origins) {
      List<ReplacedParts.Store> stores = replaced.inCopy(origin);
      boolean isBeingMade = index == 0 && replaced.calls(at, ConstantDescs.INIT_NAME);
      if (stores.isEmpty() || isBeingMade || seesOldParts(at, stores.getLast().at())) {
        value(origin).flowTo(operand);
      }
      if (!stores.isEmpty() && !isBeingMade) {
        Set<Object> keys =
            stores.stream().map(ReplacedParts.Store::key).collect(Collectors.toSet());
        operand.add(
            finishedCopies.computeIfAbsent(origin, _ -> aliases.copyOf(value(origin), keys)));
      }
    }
    return operand;
  }

  private boolean seesOldParts(int at, int lastStore) {
    return at == lastStore
        ? replaced.calls(at, "replaceAll|set")
        : at < lastStore && method.values().instruction(at).opcode() != Opcode.PUTFIELD;
  }

  private void visit(int at, Instruction instruction) {
    Checker.Use use = job.sites.reach.checker.check(instruction);
    for (Write write : job.sites.at(new Place(method, at))) {
      Cell target = operand(at, write.operand());
      boolean isSupplier = use instanceof Checker.Call jdk && jdk.owner() == Collectors.class;
      job.write(
          isSupplier ? target.load(Supplier.class.getTypeParameters()[0]) : target, write.kind());
    }
    switch (use) {
      case Checker.Forbidden _ -> {}
      case Checker.OwnCall(var callee) -> visitOwnCall(at, (InvokeInstruction) instruction, callee);
      case Checker.Call jdk -> visitPlatformCall(at, (InvokeInstruction) instruction, jdk.owner());
      case Checker.OwnField(var field) -> visitField(at, (FieldInstruction) instruction, field);
      case Checker.PlatformField _ -> value(at).add(job.given(Source.STATIC));
      case Checker.Harmless _ -> visitPlain(at, instruction);
    }
  }

  private void visitPlain(int at, Instruction instruction) {
    switch (instruction.opcode()) {
      case NEW -> {
        String name = ((NewObjectInstruction) instruction).className().asInternalName();
        JobClass type = job.sites.reach.classes.find(name);
        value(at).add(type == null ? aliases.thing(null, null) : job.make(type, pathThrough(at)));
      }
      case NEWARRAY, ANEWARRAY -> makeArrays(at, 1);
      case MULTIANEWARRAY -> makeArrays(at, ((NewMultiArrayInstruction) instruction).dimensions());
      case AALOAD -> operand(at, 0).load(Part.ELEMENTS).flowTo(value(at));
      case AASTORE -> operand(at, 0).store(Part.ELEMENTS, operand(at, 2));
      case ARETURN -> operand(at, 0).flowTo(result);
      case LDC, LDC_W -> {
        // A class leads to its enum constants.
        if (((ConstantInstruction) instruction).constantValue() instanceof ClassDesc) {
          value(at).add(job.given(Source.STATIC));
        }
      }
      default -> {}
    }
  }

  private void makeArrays(int at, int dimensions) {
    Cell holder = value(at);
    for (int i = 0; i < dimensions; i++) {
      Thing array = aliases.thing(null, null);
      holder.add(array);
      holder = array.slot(Part.ELEMENTS);
    }
  }

  private void visitField(int at, FieldInstruction access, JobClass.Field field) {
    boolean reads = access.opcode() == Opcode.GETFIELD || access.opcode() == Opcode.GETSTATIC;
    Cell owners;
    if (field.isPerTask()) {
      owners = aliases.cell(job.perTask);
      JobClass.Method initialiser = field.owner().perTaskInitialiser();
      if (initialiser != null) {
        var _ = job.flowOf(initialiser, List.of());
      }
    } else if (field.isStatic() || job.sites.reach.classes.isEnum(field.owner())) {
      owners = aliases.cell(job.given(Source.STATIC));
      if (!reads) {
        job.write(owners, WritesBelow.STATIC_WRITE);
      }
    } else {
      owners = operand(at, 0);
    }
    if (!GivenWrites.mayLeadToAChange(field.type())) {
      return;
    } else if (reads) {
      owners.forEach(owner -> job.field(owner, field).flowTo(value(at)));
      return;
    }
    Cell stored = operand(at, field.isStatic() ? 0 : 1);
    owners.forEach(owner -> stored.flowTo(job.field(owner, field)));
  }

  private List<Object> pathThrough(int at) {
    return job.extend(path, new Place(method, at));
  }

  /** Without the receiver. */
  private List<Cell> arguments(int at, InvokeInstruction call) {
    int first = call.opcode() == Opcode.INVOKESTATIC ? 0 : 1;
    return IntStream.range(first, first + call.typeSymbol().parameterCount())
        .mapToObj(i -> operand(at, i))
        .toList();
  }

  private MethodFlow enter(int at, JobClass.Method callee, List<Cell> arguments) {
    MethodFlow flow = job.flowOf(callee, pathThrough(at));
    int first = flow.parameters.size() - arguments.size();
    for (int i = 0; i < arguments.size(); i++) {
      arguments.get(i).flowTo(flow.parameters.get(first + i));
    }
    flow.result.flowTo(value(at));
    return flow;
  }

  private void visitOwnCall(int at, InvokeInstruction call, JobClass.Method callee) {
    List<Cell> arguments = arguments(at, call);
    if (callee.isVirtual() && call.opcode() != Opcode.INVOKESPECIAL) {
      operand(at, 0)
          .forEach(receiver ->
              job.implementations(receiver, callee.owner, callee.signature())
                  .forEach(it -> enter(at, it, arguments).parameters.getFirst().add(receiver)));
    } else if (!callee.code().isEmpty()) {
      MethodFlow flow = enter(at, callee, arguments);
      if (flow.parameters.size() > arguments.size()) {
        operand(at, 0).flowTo(flow.parameters.getFirst());
      }
    }
  }

  private void visitPlatformCall(int at, InvokeInstruction call, Class<?> owner) {
    String name = call.name().stringValue();
    List<Cell> arguments = arguments(at, call);
    Cell receivers = receiversInTheJdk(at, call, arguments);
    if (ArrayWrites.writesToABuffer(owner, name)) {
      ArrayWrites.ALL.forEach(kind -> job.write(receivers, kind));
    }
    if (name.equals("newInstance") || (owner == Inputs.class && name.equals("result"))) {
      throw new Aliases.Lost();
    } else if (name.equals("clone")) {
      Thing copy = aliases.copyOf(receivers, Set.of());
      receivers.forEach(_ -> value(at).add(copy));
    } else if (name.equals("arraycopy")) {
      arguments.get(2).store(Part.ELEMENTS, arguments.getFirst().load(Part.ELEMENTS));
    } else {
      int first = call.opcode() == Opcode.INVOKESTATIC ? 0 : 1;
      List<Write> writes = job.sites.at(new Place(method, at));
      new GenericFlow(job, declarationOf(call, owner), receivers)
          .call(
              arguments, i -> writes.stream().anyMatch(it -> it.operand() == first + i), value(at));
    }
  }

  /** Calls the methods that the job's own objects have in place of the JDK's. Gives the rest. */
  private Cell receiversInTheJdk(int at, InvokeInstruction call, List<Cell> arguments) {
    Cell rest = aliases.cell();
    if (call.opcode() != Opcode.INVOKESTATIC) {
      String signature = call.name().stringValue() + call.type().stringValue();
      operand(at, 0)
          .forEach(receiver -> {
            List<JobClass.Method> own =
                receiver.type == null || call.opcode() == Opcode.INVOKESPECIAL
                    ? List.of()
                    : job.sites.implementations(receiver.type, signature);
            own.forEach(it -> enter(at, it, arguments).parameters.getFirst().add(receiver));
            if (own.isEmpty()) {
              rest.add(receiver);
            }
          });
    }
    return rest;
  }

  private static Executable declarationOf(InvokeInstruction call, Class<?> owner) {
    String name = call.name().stringValue();
    Stream<? extends Executable> found =
        name.equals(ConstantDescs.INIT_NAME)
            ? Arrays.stream(owner.getDeclaredConstructors())
                .filter(it ->
                    Arrays.stream(it.getParameterTypes())
                        .map(Platform::describe)
                        .toList()
                        .equals(call.typeSymbol().parameterList()))
            : Platform.methods(owner, name, call.typeSymbol()).filter(it -> !it.isBridge());
    return found.findFirst().orElseThrow(Aliases.Lost::new);
  }
}
