package quarry.wasm.translate;

import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.wasm.translate.Op.Simple;
import quarry.wasm.translate.Op.Target;
import quarry.wasm.translate.Op.Variable;

/** Writes ops as the code of one method, with their variables as its own. */
class MethodWriter {
  final CodeBuilder code;
  final Map<Target, Label> labels = new LinkedHashMap<>();

  private final TypeKind result;
  private final int instance;
  private final int memory;
  private final int fuel;

  MethodWriter(CodeBuilder code, int instanceSlot, TypeKind result) {
    this.code = code;
    this.result = result;
    instance = instanceSlot;
    memory = instanceSlot + 1;
    fuel = instanceSlot + 2;
  }

  void load(Variable variable) {
    code.loadLocal(variable.type().kind, variable.slot());
  }

  void store(Variable variable) {
    code.storeLocal(variable.type().kind, variable.slot());
  }

  void leave() {
    code.return_(result);
  }

  final Label label(Target target) {
    return labels.computeIfAbsent(target, _ -> code.newLabel());
  }

  final void write(Op op) {
    switch (op) {
      case Op.Plain plain -> plain.code().accept(code);
      case Op.Constant(int value) -> code.loadConstant(value);
      case Op.Load(Variable variable) -> load(variable);
      case Op.Store(Variable variable) -> store(variable);
      case Op.Canonicalise(Variable variable) -> {
        load(variable);
        Ops.canonicalise(variable.type(), code);
        store(variable);
      }
      case Op.Mark(Target target) -> code.labelBinding(label(target));
      case Op.Jump(Opcode opcode, Target target) -> code.branch(opcode, label(target));
      case Op.Switch table -> writeSwitch(table);
      case Op.Test(Opcode branch) ->
          code.ifThenElse(branch, CodeBuilder::iconst_1, CodeBuilder::iconst_0);
      case Op.Charge(int amount) -> code.iinc(fuel, -amount);
      case Simple simple -> writeSimple(simple);
    }
  }

  private void writeSwitch(Op.Switch table) {
    List<SwitchCase> cases = new ArrayList<>();
    table.cases().forEach((key, target) -> cases.add(SwitchCase.of(key, label(target))));
    if (table.cases().lastKey() - table.cases().firstKey() < 2 * cases.size()) {
      code.tableswitch(label(table.otherwise()), cases);
    } else {
      code.lookupswitch(label(table.otherwise()), cases);
    }
  }

  private void writeSimple(Simple op) {
    switch (op) {
      case PUSH_INSTANCE -> code.aload(instance);
      case PUSH_MEMORY -> code.aload(memory);
      case PUSH_FUEL -> code.iload(fuel);
      case SAVE -> code.aload(instance).iload(fuel).putfield(Ops.INSTANCE, "fuel", CD_int);
      case RESTORE -> {
        code.aload(instance).getfield(Ops.INSTANCE, "fuel", CD_int).istore(fuel);
        code.aload(instance).getfield(Ops.INSTANCE, "memory", MemoryAccess.BYTES).astore(memory);
      }
      case REFUEL_IF_EMPTY -> {
        Label enough = code.newLabel();
        code.iload(fuel).ifge(enough).aload(instance).iload(fuel);
        code.invokevirtual(Ops.INSTANCE, "refuel", MethodTypeDesc.of(CD_int, CD_int));
        code.istore(fuel).labelBinding(enough);
      }
      case RETURN -> leave();
      case SEAM -> {}
    }
  }
}
