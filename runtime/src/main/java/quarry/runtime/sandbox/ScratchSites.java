package quarry.runtime.sandbox;

import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import quarry.runtime.sandbox.FieldUses.Kind;
import quarry.runtime.sandbox.FieldUses.Use;
import quarry.runtime.sandbox.ScratchParts.Part;
import quarry.runtime.sandbox.StaticPlan.Discipline;

/**
 * Writes the calls that track which static scratch space a task has set. A call counts as setting
 * something only once it has returned.
 */
final class ScratchSites {
  private static final ClassDesc BUFFER = Platform.describe(ByteBuffer.class);

  /**
   * A buffer's methods that touch none of its bytes, and give no way to them that is not watched.
   */
  private static final Pattern NO_BYTES =
      Pattern.compile(
          "position|limit|capacity|remaining|hasRemaining|mark|reset|clear|flip|rewind|order|slice"
              + "|duplicate|array|hasArray|wrap");

  private static final Map<String, Integer> WIDTHS =
      Map.of("", 1, "Char", 2, "Short", 2, "Int", 4, "Float", 4, "Long", 8, "Double", 8);

  /**
   * Clearing a buffer leaves its bytes. So in a job with such a scratch buffer, every use of any
   * array of bytes and of any buffer is watched.
   */
  boolean watchesBytes;

  private final Reach reach;
  private final Map<Site, List<Use>> elementUses = new HashMap<>();
  private final Set<Site> resets = new HashSet<>();

  /** The fields of objects that tasks assign first, with their numbers. */
  private final Map<JobClass.Field, Integer> variables = new HashMap<>();

  private final Set<JobClass.Field> tables = new HashSet<>();
  private final Set<Site> unchecked = new HashSet<>();
  private final Set<Site> checked = new HashSet<>();

  ScratchSites(Reach reach) {
    this.reach = reach;
  }

  void addElementUse(Use use) {
    elementUses.computeIfAbsent(use.site(), _ -> new ArrayList<>()).add(use);
  }

  /** Adds the reads of the field whose value is reset before anything else, and gives them. */
  List<Site> addResetsOf(FieldUses of, CodeWalk tasks) {
    List<Site> reads =
        tasks.accessesOf(of.field).stream()
            .filter(read -> addResetOf(read.method(), read.at(), of))
            .toList();
    unchecked.addAll(reads);
    return reads;
  }

  /** Whether the first use of the value with that origin makes its old contents irrelevant. */
  boolean addResetOf(JobClass.Method method, int origin, FieldUses of) {
    DataFlow values = method.values();
    List<DataFlow.Operand> users = values.usersOf(origin);
    if (users.isEmpty()) {
      return false;
    }
    var first = new Site(method, users.getFirst().at());
    BitSet early = values.flow.reachable(origin < 0 ? values.flow.first() : origin, first.at());
    if (of.all.stream()
            .anyMatch(use -> use.site().equals(first) && use.operand() == 0 && use.overwrites())
        && values.operandsOf(first.at()).getFirst().equals(Set.of(origin))
        && users.stream().noneMatch(user -> early.get(user.at()))) {
      resets.add(first);
      watchesBytes |= isOfBuffer((InvokeInstruction) first.instruction());
      return true;
    }
    return false;
  }

  /**
   * Each read of the field is checked from now on, but for those that {@link #addUnchecked} has.
   */
  void addPart(Part part) {
    if (part.discipline() == Discipline.ASSIGN_FIRST) {
      variables.put(part.field(), part.number());
    } else {
      addTable(part.field());
    }
  }

  /** The same for a field whose value or elements are scratch space. */
  void addTable(JobClass.Field field) {
    tables.add(field);
  }

  void addUnchecked(Site read) {
    unchecked.add(read);
  }

  /** An instruction that may give an element of such a field. */
  void addChecked(Site element) {
    checked.add(element);
  }

  /** Writes the instruction, which {@code itself} does, with what goes before and after it. */
  void write(Site site, CodeBuilder code, int freeSlot, Runnable itself) {
    JobClass.Field field =
        site.instruction() instanceof FieldInstruction access
                && reach.checker.check(access) instanceof Checker.OwnField(JobClass.Field own)
            ? own
            : null;
    if (field != null && variables.containsKey(field)) {
      watchVariable(site, field, code, freeSlot);
    }
    watchElements(site, code, freeSlot, itself);
    if (checked.contains(site)
        || (tables.contains(field)
            && site.instruction().opcode().name().startsWith("GET")
            && !unchecked.contains(site))) {
      Support.call(code.dup(), UnsetParts.class, "using");
    }
  }

  /** A constructor's own object cannot be passed to a check, and is no static one. */
  private void watchVariable(Site site, JobClass.Field field, CodeBuilder code, int freeSlot) {
    int number = Objects.requireNonNull(variables.get(field));
    if (site.instruction().opcode() == Opcode.GETFIELD) {
      Support.call(code.dup().loadConstant(number).ldc(field.id()), UnsetParts.class, "reading");
    } else if (!site.method().name.equals("<init>")) {
      TypeKind value = TypeKind.from(field.type());
      code.storeLocal(value, freeSlot).dup().loadConstant(number);
      Support.call(code, UnsetParts.class, "assigning").loadLocal(value, freeSlot);
    }
  }

  private void watchElements(Site site, CodeBuilder code, int freeSlot, Runnable itself) {
    Instruction instruction = site.instruction();
    boolean isWatched =
        elementUses.containsKey(site)
            || (watchesBytes
                && (instruction.opcode() == Opcode.BALOAD
                    || instruction.opcode() == Opcode.BASTORE));
    if (instruction instanceof InvokeInstruction call) {
      writeCall(site, call, code, freeSlot, itself);
      return;
    } else if (isWatched && instruction instanceof ArrayLoadInstruction) {
      Support.call(code.dup2(), WrittenElements.class, "reading");
    } else if (isWatched && instruction instanceof ArrayStoreInstruction store) {
      code.storeLocal(store.typeKind(), freeSlot).dup2();
      Support.call(code, WrittenElements.class, "writing").loadLocal(store.typeKind(), freeSlot);
    }
    itself.run();
  }

  private void writeCall(
      Site site, InvokeInstruction call, CodeBuilder code, int freeSlot, Runnable itself) {
    List<Use> uses = new ArrayList<>(elementUses.getOrDefault(site, List.of()));
    boolean usesBuffer = false;
    if (watchesBytes
        && !NO_BYTES.matcher(call.name().stringValue()).matches()
        && reach.checker.check(call) instanceof Checker.Call jdk) {
      addUsesOfBytes(site, call, jdk, uses);
      usesBuffer = isOfBuffer(call) || call.typeSymbol().parameterList().contains(BUFFER);
    }
    if (uses.isEmpty() && !usesBuffer && !resets.contains(site)) {
      itself.run();
      return;
    }
    // What the calls afterwards need lies below the operands, and then below the result.
    List<Runnable> afterwards = new ArrayList<>();
    var operands = new Spill(code, call, freeSlot);
    if (resets.contains(site)) {
      operands.load(0);
      afterwards.add(() -> Support.call(code, Statics.class, "wasReset"));
    }
    for (Use use : uses) {
      loadRange(call, operands, use.operand(), code);
      if (use.kind() == Kind.STORE) {
        afterwards.add(() -> Support.call(code, WrittenElements.class, "writingRange"));
      } else {
        Support.call(code, WrittenElements.class, "readingRange");
      }
    }
    if (usesBuffer) {
      watchBuffers(call, operands, code, afterwards);
    }
    operands.reload();
    itself.run();
    TypeKind result = TypeKind.from(call.typeSymbol().returnType());
    if (result != TypeKind.VOID) {
      code.storeLocal(result, freeSlot);
    }
    afterwards.reversed().forEach(Runnable::run);
    if (result != TypeKind.VOID) {
      code.loadLocal(result, freeSlot);
    }
  }

  private static void addUsesOfBytes(
      Site site, InvokeInstruction call, Checker.Call jdk, List<Use> uses) {
    List<ClassDesc> types = Spill.typesOf(call);
    for (int i = 0; i < types.size(); i++) {
      boolean isReceiver = i == 0 && call.opcode() != Opcode.INVOKESTATIC;
      if (isReceiver && call.owner().asSymbol().isArray()) {
        uses.add(new Use(site, i, Kind.READ, true));
      } else if (types.get(i).equals(CD_byte.arrayType())
          || (call.name().equalsString("arraycopy") && !types.get(i).isPrimitive())) {
        uses.add(new Use(site, i, FieldUses.kindOfArgument(call, jdk, i), true));
      }
    }
  }

  private static void watchBuffers(
      InvokeInstruction call, Spill operands, CodeBuilder code, List<Runnable> afterwards) {
    List<ClassDesc> types = operands.types;
    for (int i = 0; i < types.size(); i++) {
      if (types.get(i).equals(BUFFER)) {
        Support.call(operands.load(i), WrittenBytes.class, "readingRemaining");
      }
    }
    if (!isOfBuffer(call)) {
      return;
    }
    String name = call.name().stringValue();
    boolean puts = name.startsWith("put");
    boolean isBulk = types.stream().skip(1).anyMatch(type -> !type.isPrimitive());
    boolean hasIndex = types.size() > (puts ? 2 : 1) && types.get(1).equals(CD_int);
    Integer width = puts || name.startsWith("get") ? WIDTHS.get(name.substring(3)) : null;
    if (width == null || (isBulk && hasIndex)) {
      Support.call(operands.load(0), WrittenBytes.class, "readingAll");
    } else if (hasIndex) {
      operands.load(0);
      operands.load(1).loadConstant(width).loadConstant(puts ? 1 : 0);
      afterwards.add(() -> Support.call(code, WrittenBytes.class, "used"));
    } else {
      operands.load(0).dup().invokevirtual(BUFFER, "position", MethodTypeDesc.of(CD_int));
      code.loadConstant(puts ? 1 : 0);
      afterwards.add(() -> Support.call(code, WrittenBytes.class, "moved"));
    }
  }

  private static boolean isOfBuffer(InvokeInstruction call) {
    return call.opcode() != Opcode.INVOKESTATIC && call.owner().asSymbol().equals(BUFFER);
  }

  /** Pushes an array, and from where to where the call uses it. */
  private static void loadRange(
      InvokeInstruction call, Spill operands, int array, CodeBuilder code) {
    operands.load(array);
    if (call.name().equalsString("arraycopy")) {
      operands.load(array + 1).dup();
      operands.load(4).iadd();
    } else if (call.name().equalsString("copyOf") && operands.types.size() > 1) {
      code.iconst_0();
      operands.load(1);
    } else if (!PlatformCall.picksPart(operands.types, array)) {
      code.iconst_0().loadConstant(Integer.MAX_VALUE);
    } else if (call.owner().asSymbol().equals(Platform.describe(Arrays.class))) {
      operands.load(array + 1);
      operands.load(array + 2);
    } else {
      operands.load(array + 1).dup();
      operands.load(array + 2).iadd();
    }
  }
}
