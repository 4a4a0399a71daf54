package quarry.runtime.sandbox.rewrite;

import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.DataFlow;
import quarry.runtime.sandbox.classes.Flow;
import quarry.runtime.sandbox.classes.GeneratorCode;
import quarry.runtime.sandbox.classes.GeneratorCode.Deed;
import quarry.runtime.sandbox.classes.GeneratorNames;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.support.Generators;

/**
 * Tells {@link Generators} of one method's draws and seeds, and of its <i>set-ups</i>: code that
 * runs only while a marked flag is not set, and sets it. Plain Java runs that once, and not in each
 * task.
 */
final class GeneratorChecks {
  private final JobClass.Method method;
  private final Reach reach;
  private final StaticLayout layout;
  private final CodeBuilder code;
  private final int freeSlot;
  private final GeneratorCode.Deeds deeds;
  private final Set<Integer> setUpBegins = new HashSet<>();
  private final Set<Integer> setUpEnds = new HashSet<>();

  GeneratorChecks(
      JobClass.Method method, Reach reach, StaticLayout layout, CodeBuilder code, int freeSlot) {
    this.method = method;
    this.reach = reach;
    this.layout = layout;
    this.code = code;
    this.freeSlot = freeSlot;
    deeds = reach.generators().deedsOf(method);
    for (int at = 0; at < method.code().size(); at++) {
      JobClass.Field flag = markedAt(at, Opcode.GETSTATIC);
      if (flag != null && flag.type().isPrimitive()) {
        int read = at;
        testsOf(read).forEach(branch -> addSetUp(flag, branch));
      }
    }
  }

  void writeEntry() {
    GeneratorNames.deedOf(method, reach.classes)
        .map(deed -> deed == Deed.DRAW ? "drawing" : "seeding")
        .ifPresent(name -> SupportCalls.call(code.aload(0), Generators.class, name));
    new TreeMap<>(deeds.atOrigins())
        .headMap(0)
        .forEach((parameter, deed) -> tell(code.aload(DataFlow.parameter(parameter)), deed));
  }

  void writeBefore(Instruction instruction, int at) {
    if (setUpEnds.contains(at)
        || (instruction instanceof ReturnInstruction && !setUpBegins.isEmpty())) {
      SupportCalls.call(code.iconst_0(), Generators.class, "settingUp");
    }
    if (setUpBegins.contains(at)) {
      SupportCalls.call(code.iconst_1(), Generators.class, "settingUp");
    }
    Deed deed = deeds.atStores().get(at);
    JobClass.Field marked = deed == null ? null : markedAt(at, Opcode.PUTSTATIC);
    if (marked != null && !Objects.requireNonNull(layout.holderOf(marked.owner())).mayRepeat) {
      String name = deed == Deed.DRAW ? "drawingFromField" : "seedingField";
      SupportCalls.call(code.ldc(marked.id()), Generators.class, name);
    } else if (deed != null
        && instruction instanceof FieldInstruction store
        && store.opcode() == Opcode.PUTFIELD
        && !method.name.equals(INIT_NAME)) {
      TypeKind kind = TypeKind.from(store.typeSymbol());
      tell(code.storeLocal(kind, freeSlot).dup(), deed).loadLocal(kind, freeSlot);
    }
  }

  void writeAfter(int at) {
    Deed deed = deeds.atOrigins().get(at);
    if (deed != null) {
      tell(code.dup(), deed);
    }
  }

  private static CodeBuilder tell(CodeBuilder code, Deed deed) {
    return SupportCalls.call(
        code, Generators.class, deed == Deed.DRAW ? "scrambling" : "assigning");
  }

  /** The branches that ask whether the value is 0, or some other number. */
  private Stream<Integer> testsOf(int origin) {
    return method.values().usersOf(origin).stream()
        .flatMap(user ->
            switch (method.values().instruction(user.at()).opcode()) {
              case IFEQ, IFNE, IF_ICMPEQ, IF_ICMPNE -> Stream.of(user.at());
              case LCMP -> testsOf(user.at());
              default -> Stream.empty();
            });
  }

  /** A set-up is what the branch jumps over, its {@code else}, or all the rest after a return. */
  private void addSetUp(JobClass.Field flag, int branch) {
    List<Integer> next = method.values().flow.successors(branch);
    int target = Collections.max(next);
    int last = target - 1;
    while (!(method.code().get(last) instanceof Instruction)) {
      last--;
    }
    Flow flow = method.values().flow;
    int pastElse = flow.isGoto(last) ? flow.successors(last).getFirst() : target;
    if (sets(flag, branch, target)) {
      addSetUp(branch, target);
    } else if (sets(flag, target, pastElse)) {
      addSetUp(target, pastElse);
    } else if (method.code().get(last) instanceof ReturnInstruction
        && sets(flag, target, method.code().size())) {
      setUpBegins.add(branch);
    }
  }

  /** It ends wherever a jump leaves it. */
  private void addSetUp(int from, int to) {
    setUpBegins.add(from);
    IntStream.range(from, to)
        .mapToObj(method.values().flow::successors)
        .flatMap(List::stream)
        .filter(at -> at < from || at >= to)
        .forEach(setUpEnds::add);
  }

  private boolean sets(JobClass.Field flag, int from, int to) {
    return IntStream.range(from, to).anyMatch(at -> flag.equals(markedAt(at, Opcode.PUTSTATIC)));
  }

  private JobClass.@Nullable Field markedAt(int at, Opcode opcode) {
    return method.code().get(at) instanceof FieldInstruction access
            && access.opcode() == opcode
            && reach.checker.check(access) instanceof Checker.OwnField(JobClass.Field field)
            && GeneratorCode.isMarked(field)
        ? field
        : null;
  }
}
