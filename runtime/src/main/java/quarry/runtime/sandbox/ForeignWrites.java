package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Finds out whether tasks may write to a collection, or an array of objects, that they have not
 * just made. If in doubt, they may. Filling a memo's table does not count.
 */
final class ForeignWrites {
  boolean toCollections;
  boolean toArrays;

  private final Reach reach;
  private final StaticPlan plan;

  ForeignWrites(Reach reach, StaticPlan plan) {
    this.reach = reach;
    this.plan = plan;
    reach.present().stream()
        .flatMap(type -> type.methods.values().stream())
        .filter(plan.tasks::covers)
        .forEach(method -> {
          for (int at = 0; at < method.code().size(); at++) {
            if (method.code().get(at) instanceof Instruction instruction) {
              read(new Site(method, at), instruction);
            }
          }
        });
  }

  private void read(Site site, Instruction instruction) {
    if (instruction.opcode() == Opcode.AASTORE) {
      toArrays |= !isOwn(site, 0);
    } else if (instruction instanceof InvokeInstruction call
        && reach.checker.check(call) instanceof Checker.Call jdk) {
      toCollections |=
          fillsWhatItIsGiven(site, call) || (writesCollection(call, jdk) && !isOwn(site, 0));
      if (jdk.rule().has("writes")) {
        int argument = jdk.rule().number("writes");
        toArrays |=
            call.typeSymbol().parameterType(argument).descriptorString().contains("L")
                && !isOwn(site, argument + (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1));
      }
      toArrays |= call.name().equalsString("asList") && !isOwn(site, 0);
    }
  }

  /** A supplier that captures nothing, such as {@code ArrayList::new}, is given nothing. */
  private static boolean fillsWhatItIsGiven(Site site, InvokeInstruction call) {
    int supplier = call.typeSymbol().parameterList().indexOf(Platform.describe(Supplier.class));
    DataFlow values = site.method().values();
    return call.owner().name().equalsString("java/util/stream/Collectors")
        && supplier >= 0
        && !values.operandsOf(site.at()).stream()
            .skip(supplier)
            .limit(1)
            .flatMap(Set::stream)
            .allMatch(origin ->
                origin >= 0
                    && values.instruction(origin) instanceof InvokeInstruction maker
                    && maker.name().equalsString(Lambdas.FACTORY)
                    && maker.typeSymbol().parameterCount() == 0);
  }

  private static boolean writesCollection(InvokeInstruction call, Checker.Call jdk) {
    return Overwrites.mayWrite(call, jdk.owner())
        && !jdk.owner()
            .getName()
            .matches("java\\.(lang|io|nio)\\..*|.*\\.(BitSet|Random|Atomic\\w+)");
  }

  private boolean isOwn(Site write, int operand) {
    DataFlow values = write.method().values();
    return values.operandsOf(write.at()).stream()
        .skip(operand)
        .limit(1)
        .flatMap(Set::stream)
        .allMatch(origin -> origin >= 0 && makesOwn(values.instruction(origin)));
  }

  private boolean makesOwn(Instruction maker) {
    return switch (reach.checker.check(maker)) {
      case Checker.OwnField(JobClass.Field field) ->
          plan.memos.isMemo(field) && plan.memos.depthOf(field) > 0;
      case Checker.Call _ ->
          ((InvokeInstruction) maker).name().stringValue().matches("clone|copyOf(Range)?");
      default -> maker.opcode().name().contains("NEW");
    };
  }
}
