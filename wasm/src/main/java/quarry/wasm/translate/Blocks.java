package quarry.wasm.translate;

import java.lang.classfile.Opcode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.Signature;
import quarry.wasm.binary.Type;
import quarry.wasm.translate.Op.Simple;
import quarry.wasm.translate.Op.Target;
import quarry.wasm.translate.Op.Variable;

/** One function's open blocks, the jumps out of them, and the fuel of the straight code between. */
final class Blocks {
  private static final int MAX_DEPTH = 20_000;

  private static final class Block {
    final Signature signature;
    final int floor;
    final boolean outerHasJumped;
    final Target target = new Target();
    boolean isLoop;

    /** Of an {@code if}, until its {@code else} has come. */
    @Nullable Target otherwise;

    Block(Signature signature, int floor, boolean outerHasJumped) {
      this.signature = signature;
      this.floor = floor;
      this.outerHasJumped = outerHasJumped;
    }

    List<Type> carried() {
      return isLoop ? signature.params() : signature.results();
    }
  }

  private final Ops ops;
  private final Operands stack;
  private final Locals locals;
  private final List<Block> open = new ArrayList<>();
  private int unpaidFuel;

  Blocks(Ops ops, Operands stack, Locals locals) {
    this.locals = locals;
    this.ops = ops;
    this.stack = stack;
    open.add(new Block(new Signature(List.of(), ops.signature.results()), 0, false));
  }

  int depth() {
    return open.size();
  }

  /** Counts an instruction, before it is translated. */
  void count() {
    unpaidFuel++;
    if (stack.height() == stack.floor) {
      ops.add(Simple.SEAM);
    }
  }

  /** Charges what has been counted. It comes before each jump, call and target of a jump. */
  void pay() {
    for (; unpaidFuel > 0; unpaidFuel -= Math.min(unpaidFuel, Short.MAX_VALUE)) {
      ops.add(new Op.Charge(Math.min(unpaidFuel, Short.MAX_VALUE)));
    }
  }

  private void endStraightCode() {
    locals.endStraightCode();
    pay();
  }

  void block(Signature signature) {
    BadModule.supports(depth() < MAX_DEPTH, "blocks that are nested more than 20,000 deep");
    stack.spill();
    stack.popAll(signature.params());
    open.add(new Block(signature, stack.height(), stack.hasJumped));
    stack.floor = stack.height();
    stack.hasJumped = false;
    stack.pushAll(signature.params());
  }

  /** The call for more fuel lies in an outer loop, so that the JIT sees none in the inner one. */
  void loop(Signature signature) {
    block(signature);
    Block loop = open.getLast();
    loop.isLoop = true;
    endStraightCode();
    Target outer = new Target();
    ops.mark(outer);
    ops.add(Simple.REFUEL_IF_EMPTY);
    ops.mark(loop.target);
    ops.add(Simple.PUSH_FUEL);
    ops.jump(Opcode.IFLT, outer);
  }

  void ifTrue(Signature signature) {
    Opcode branch = Opcode.IFNE;
    if (stack.height() - stack.floor > 1) {
      Variable condition = stack.popToVariable(Type.I32);
      block(signature);
      ops.load(condition);
    } else {
      branch = ops.takeCondition();
      stack.pop(Type.I32);
      block(signature);
    }
    Target otherwise = new Target();
    open.getLast().otherwise = otherwise;
    endStraightCode();
    ops.jump(Ops.opposite(branch), otherwise);
  }

  void otherwise() {
    Block block = open.getLast();
    Target otherwise = block.otherwise;
    if (otherwise == null) {
      throw new BadModule("an else has no if");
    }
    block.otherwise = null;
    finishArm(block);
    endStraightCode();
    ops.jump(Opcode.GOTO, block.target);
    ops.mark(otherwise);
    stack.hasJumped = false;
    stack.pushAll(block.signature.params());
    stack.reload();
  }

  /** Leaves the block's results in the variables of their heights. */
  void end() {
    if (open.getLast().otherwise != null) {
      otherwise();
    }
    Block block = open.removeLast();
    finishArm(block);
    if (!block.isLoop && block.target.isUsed) {
      endStraightCode();
      ops.mark(block.target);
    }
    stack.floor = open.isEmpty() ? 0 : open.getLast().floor;
    stack.hasJumped = block.outerHasJumped;
    stack.pushAll(block.signature.results());
  }

  private void finishArm(Block block) {
    stack.spill();
    stack.popAll(block.signature.results());
    BadModule.unless(stack.height() == block.floor, "a block leaves too many values");
  }

  void jump(int label) {
    endStraightCode();
    leaveFor(labelled(label));
    stack.jumped();
  }

  void jumpIf(int label) {
    Block block = labelled(label);
    Opcode branch = ops.takeCondition();
    stack.pop(Type.I32);
    endStraightCode();
    if (stack.height() == stack.floor) {
      ops.jump(branch, block.target);
    } else {
      Target stays = new Target();
      ops.jump(Ops.opposite(branch), stays);
      leaveFor(block);
      ops.mark(stays);
    }
    stack.canonicalise(block.carried().size());
    stack.popAll(block.carried());
    stack.pushAll(block.carried());
  }

  void jumpByTable(List<Integer> labels, int otherwise) {
    Variable key = stack.popToVariable(Type.I32);
    endStraightCode();
    stack.spill();
    Map<Integer, Target> exits = new LinkedHashMap<>();
    SortedMap<Integer, Target> cases = new TreeMap<>();
    for (int label : labels) {
      cases.put(cases.size(), exits.computeIfAbsent(label, _ -> new Target()));
    }
    ops.jump(key, cases, exits.computeIfAbsent(otherwise, _ -> new Target()));
    exits.forEach((label, exit) -> {
      BadModule.unless(
          labelled(label).carried().size() == labelled(otherwise).carried().size(),
          "the labels of a table take different values");
      ops.mark(exit);
      ops.add(Simple.SEAM);
      stack.reload();
      leaveFor(labelled(label));
    });
    stack.jumped();
  }

  private void leaveFor(Block block) {
    stack.require(block.carried());
    stack.handOver(block.carried().size(), block.floor);
    ops.jump(Opcode.GOTO, block.target);
  }

  private Block labelled(int label) {
    return open.get(depth() - 1 - label);
  }
}
