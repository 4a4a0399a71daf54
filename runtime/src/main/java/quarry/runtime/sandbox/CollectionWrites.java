package quarry.runtime.sandbox;

import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds out whether a job may write to a collection that it has not just made. If in doubt, it may.
 */
final class CollectionWrites {
  private CollectionWrites() {}

  /** Filling a memo's table does not count. */
  static boolean anyIn(Reach reach, StaticPlan plan) {
    return reach.present().stream()
        .flatMap(type -> type.methods.values().stream())
        .filter(plan.tasks::covers)
        .flatMap(
            method -> IntStream.range(0, method.code().size()).mapToObj(at -> new Site(method, at)))
        .anyMatch(site ->
            site.method().code().get(site.at()) instanceof InvokeInstruction call
                && reach.checker.check(call) instanceof Checker.Call jdk
                && (fillsWhatItIsGiven(call) || (writes(call, jdk) && !isOwn(site, reach, plan))));
  }

  private static boolean fillsWhatItIsGiven(InvokeInstruction call) {
    return call.owner().name().equalsString("java/util/stream/Collectors")
        && call.type().stringValue().contains("Supplier");
  }

  private static boolean writes(InvokeInstruction call, Checker.Call jdk) {
    return Overwrites.mayWrite(call, jdk.owner())
        && !jdk.owner()
            .getName()
            .matches("java\\.(lang|io|nio)\\..*|.*\\.(BitSet|Random|Atomic\\w+)");
  }

  private static boolean isOwn(Site write, Reach reach, StaticPlan plan) {
    DataFlow values = write.method().values();
    return values.operandsOf(write.at()).stream()
        .limit(1)
        .flatMap(Set::stream)
        .allMatch(origin ->
            origin >= 0
                && (values.instruction(origin).opcode() == Opcode.NEW
                    || (reach.checker.check(values.instruction(origin))
                            instanceof Checker.OwnField(JobClass.Field field)
                        && plan.memos.isMemo(field)
                        && plan.memos.depthOf(field) > 0)));
  }
}
