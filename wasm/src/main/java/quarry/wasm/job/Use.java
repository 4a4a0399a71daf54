package quarry.wasm.job;

import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import quarry.wasm.job.LlvmProgram.Instruction;

/** What code does with the memory at some addresses. Of several uses, the last here counts. */
enum Use {
  NONE,
  READ,
  UNKNOWN,
  WRITE;

  /** The libraries' functions that write through an argument, each with that argument's number. */
  private static final Pattern WRITTEN_ARGUMENT =
      Pattern.compile(
          "@((llvm\\.)?mem(cpy|move|set).*|st[rp]n?(cpy|cat)|strtok|fread|fgets|v?sn?i?printf|_ZN[^K].*):1"
              + "|@(quarry_copy|strto\\w+|_ZN.*basic_istream.*E(rs|4read|3get|7getline)E.*):2|@quarry_input_read_:3|@[sf]scanf:([3-9]|\\d\\d)");

  static Use of(LlvmProgram program, AddressFlow flow, Set<String> addresses) {
    return addresses.stream()
        .flatMap(flow::usersOf)
        .map(it -> of(program, it, addresses))
        .max(Use::compareTo)
        .orElse(NONE);
  }

  /** A call of one of the job's own functions is none. */
  static Use of(LlvmProgram program, Instruction it, Set<String> addresses) {
    return IntStream.range(0, it.operands().size())
        .filter(i -> it.operand(i).stream().anyMatch(addresses::contains))
        .mapToObj(i -> of(program, it, i))
        .max(Use::compareTo)
        .orElse(NONE);
  }

  private static Use of(LlvmProgram program, Instruction it, int operand) {
    if (it.kind().matches("store.*|atomicrmw|cmpxchg")) {
      return operand == 0 && it.kind().startsWith("store") ? UNKNOWN : WRITE;
    }
    if (it.callee().isEmpty() || program.functions.containsKey(it.callee())) {
      return it.kind().startsWith("load") ? READ : NONE;
    }
    if (it.callee().startsWith("%") && operand > 0) {
      return UNKNOWN;
    }
    return WRITTEN_ARGUMENT.matcher(it.callee() + ":" + operand).matches() ? WRITE : READ;
  }
}
