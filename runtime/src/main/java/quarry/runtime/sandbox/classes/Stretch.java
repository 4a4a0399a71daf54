package quarry.runtime.sandbox.classes;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LineNumber;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The instructions of a class's initialiser that give one static field its value. They run whenever
 * the initialiser does, are entered only at {@code first} and left only by the store at {@code
 * last}, and share no value with the rest. So a copy of them can run alone.
 */
public record Stretch(JobClass.Method initialiser, int first, int last) {
  /** Control or a value passes between these two instructions. */
  private record Link(int from, int to, boolean isJump) {}

  static List<Integer> storesTo(JobClass.Field field, JobClass.Method initialiser) {
    return IntStream.range(0, initialiser.code().size())
        .filter(at ->
            initialiser.code().get(at) instanceof FieldInstruction store
                && store.opcode() == Opcode.PUTSTATIC
                && store.owner().name().equalsString(field.owner().name)
                && store.name().equals(field.model().fieldName())
                && store.type().equals(field.model().fieldType()))
        .boxed()
        .toList();
  }

  /** The shortest stretch that ends with the store at this index, or null if there is none. */
  static @Nullable Stretch endingAt(JobClass.Method initialiser, int last) {
    List<Link> links = linksIn(initialiser);
    int first = last;
    for (int before = -1; before != first; ) {
      before = first;
      for (Link link : links.reversed()) {
        int early = Math.min(link.from, link.to);
        int late = Math.max(link.from, link.to);
        boolean onlyEnters = link.isJump && link.from < first && link.to == first;
        if (early <= last && late > last) {
          // A variable of the rest may be set before the stretch and used after it.
          if (link.isJump || early >= first) {
            return null;
          }
        } else if (early < first && late >= first && !onlyEnters) {
          first = early;
        }
      }
    }
    boolean storesNoOther =
        initialiser.code().subList(first, last).stream()
            .noneMatch(it ->
                it instanceof FieldInstruction other
                    && other.opcode() == Opcode.PUTSTATIC
                    && other.owner().name().equalsString(initialiser.owner.name));
    return storesNoOther ? new Stretch(initialiser, first, last) : null;
  }

  private static List<Link> linksIn(JobClass.Method method) {
    DataFlow values = method.values();
    Flow flow = values.flow;
    List<Link> links = new ArrayList<>();
    for (int at = 0; at < flow.code.size(); at++) {
      for (int jumper : flow.jumpersTo(at)) {
        links.add(new Link(jumper, at, true));
      }
      for (Set<Integer> origins : values.operandsOf(at)) {
        for (int origin : origins) {
          links.add(new Link(origin, at, false));
        }
      }
      if (flow.code.get(at) instanceof ExceptionCatch handler) {
        int target = flow.indexOf(handler.handler());
        links.add(new Link(target, flow.indexOf(handler.tryStart()), true));
        links.add(new Link(target, flow.indexOf(handler.tryEnd()), true));
      }
    }
    return links;
  }

  void copyTo(CodeBuilder code) {
    Flow flow = initialiser.values().flow;
    int start = first;
    while (start > 0 && !(flow.code.get(start - 1) instanceof Instruction)) {
      start--;
    }
    flow.code.subList(0, start).reversed().stream()
        .filter(LineNumber.class::isInstance)
        .limit(1)
        .forEach(code::with);
    for (CodeElement element : flow.code.subList(start, last + 1)) {
      if (element instanceof Instruction
          || element instanceof LabelTarget
          || element instanceof LineNumber) {
        code.with(element);
      }
    }
    for (CodeElement element : flow.code) {
      if (element instanceof ExceptionCatch handler
          && flow.indexOf(handler.handler()) > first
          && flow.indexOf(handler.handler()) <= last) {
        code.with(handler);
      }
    }
  }
}
