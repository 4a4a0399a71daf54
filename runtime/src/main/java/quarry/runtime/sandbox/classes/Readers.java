package quarry.runtime.sandbox.classes;

import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.runtime.sandbox.support.AddedNames;

/** Where a job's code reads each field, and calls each method. */
public final class Readers {
  /** A value, by its {@linkplain DataFlow origin}. */
  public record Value(JobClass.Method method, int origin) {}

  private final Reach reach;
  private final Map<String, List<Value>> readers = new HashMap<>();

  public Readers(Reach reach) {
    this.reach = reach;
  }

  /** Takes a field's ID or a method's signature. */
  public List<Value> of(String member) {
    if (readers.isEmpty()) {
      reach.methods().forEach(this::addReadersIn);
    }
    return readers.getOrDefault(member, List.of());
  }

  private void addReadersIn(JobClass.Method method) {
    for (int at = 0; at < method.code().size(); at++) {
      String member =
          switch (method.code().get(at)) {
            case InvokeInstruction call -> call.name().stringValue() + call.type();
            case FieldInstruction read
                when read.opcode() == Opcode.GETFIELD || read.opcode() == Opcode.GETSTATIC ->
                idOf(read);
            default -> "";
          };
      if (!member.isEmpty()) {
        readers.computeIfAbsent(member, _ -> new ArrayList<>()).add(new Value(method, at));
      }
    }
  }

  String idOf(FieldInstruction access) {
    return reach.checker.check(access) instanceof Checker.OwnField(JobClass.Field field)
        ? field.id()
        : "";
  }

  /** Whether it is a record's own {@code equals}, {@code hashCode} or {@code toString}. */
  public static boolean isGenerated(JobClass.Method method) {
    return method.name.startsWith(AddedNames.HELPER)
        && method.code().stream().anyMatch(FieldInstruction.class::isInstance);
  }
}
