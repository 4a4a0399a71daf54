package quarry.runtime.sandbox;

import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;

/**
 * Finds the methods that may write to an object that their task was given. A write to an object
 * that was just made does not count, and one to a parameter is the caller's.
 */
final class WriteTracer {
  record Place(JobClass.Method method, int at) {}

  /** The instruction there writes to this operand, counting the receiver. */
  record Write(Place place, int operand, Class<?> kind) {}

  private final Map<JobClass.Method, List<Place>> calls = new HashMap<>();
  private final Set<Write> seen = new LinkedHashSet<>();
  private final ArrayDeque<Write> open = new ArrayDeque<>();
  private final Reach reach;
  private final Predicate<Place> makesObject;
  private final Effects found;

  WriteTracer(Reach reach, Predicate<Place> makesObject, Effects found) {
    this.reach = reach;
    this.makesObject = makesObject;
    this.found = found;
  }

  void add(Place place, int operand, Class<?> kind) {
    Write write = new Write(place, operand, kind);
    if (seen.add(write)) {
      open.add(write);
    }
  }

  /** Until {@link #trace}, only those that were added. */
  Set<Write> all() {
    return seen;
  }

  /** For a write that may go to any object of its kind. */
  void blame(JobClass.Method method, Class<?> kind) {
    found.of(method).add(kind);
  }

  /** Follows all that was added, through the calls that these methods make. */
  void trace(List<JobClass.Method> methods) {
    for (JobClass.Method method : methods) {
      for (int at = 0; at < method.code().size(); at++) {
        if (method.code().get(at) instanceof InvokeInstruction call
            && reach.checker.check(call) instanceof Checker.OwnCall(JobClass.Method callee)) {
          calls.computeIfAbsent(callee, _ -> new ArrayList<>()).add(new Place(method, at));
        }
      }
    }
    while (!open.isEmpty()) {
      follow(open.remove());
    }
  }

  private void follow(Write write) {
    JobClass.Method method = write.place.method;
    // Libraries are large, and their flow takes time to follow.
    List<Set<Integer>> operands =
        reach.classes.isAuthors(method.owner.name)
            ? method.values().operandsOf(write.place.at)
            : List.of();
    if (write.operand >= operands.size()) {
      blame(method, write.kind);
      return;
    }
    for (int origin : operands.get(write.operand)) {
      if (origin >= 0
          ? !makesObject.test(new Place(method, origin))
          : method.isVirtual() || reach.isCalledFromOutside(method)) {
        blame(method, write.kind);
      } else if (origin < 0) {
        passToCallers(method, origin, write.kind);
      }
    }
  }

  private void passToCallers(JobClass.Method method, int origin, Class<?> kind) {
    for (Place call : calls.getOrDefault(method, List.of())) {
      add(call, method.operandOf(origin), kind);
    }
  }
}
