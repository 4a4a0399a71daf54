package quarry.wasm.toolchain;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import quarry.wasm.toolchain.LlvmProgram.Instruction;
import quarry.wasm.toolchain.PointerChecks.Site;

/**
 * The sites where {@code quarry_bytes} copies an object in which the program stores an address,
 * whatever type it has been cast to: as a pointer, or as an integer.
 */
record CastPointers(Set<Site> asPointers, Set<Site> asIntegers) {
  static CastPointers find(LlvmProgram program) {
    AddressFlow all = new AddressFlow(program);
    Set<String> integers =
        all.madeFrom(
            all.instructions.stream()
                .filter(it -> it.kind().equals("ptrtoint"))
                .map(Instruction::result)
                .toList());
    return new CastPointers(
        sites(program, all, it -> it.kind().equals("store ptr") && !it.operand(0).isEmpty()),
        sites(
            program,
            all,
            it -> it.kind().equals("store") && !Collections.disjoint(integers, it.operand(0))));
  }

  private static Set<Site> sites(
      LlvmProgram program, AddressFlow all, Predicate<Instruction> isStore) {
    List<String> targets =
        all.instructions.stream().filter(isStore).flatMap(it -> it.operand(1).stream()).toList();
    Set<String> holders =
        AddressFlow.closure(
            objectsOf(all, targets),
            from ->
                all.usersOf(from)
                    .filter(it -> it.callee().startsWith("@llvm.mem"))
                    .filter(it -> it.operand(2).contains(from))
                    .flatMap(it -> objectsOf(all, it.operand(1)).stream()));
    Set<Site> sites = new HashSet<>();
    for (Instruction it : all.instructions) {
      if (it.callee().equals("@quarry_checked_bytes_")
          && !Collections.disjoint(holders, it.operand(3))) {
        for (String place : textsOf(program, all, it.operand(1))) {
          textsOf(program, all, it.operand(2)).forEach(name -> sites.add(new Site(place, name)));
        }
      }
    }
    return sites;
  }

  private static List<String> textsOf(LlvmProgram program, AddressFlow all, List<String> values) {
    return all.sourcesOf(values).stream().map(it -> program.texts.getOrDefault(it, "")).toList();
  }

  /** All addresses within the objects that these point into. */
  private static Set<String> objectsOf(AddressFlow all, List<String> addresses) {
    return all.madeFrom(all.sourcesOf(addresses));
  }
}
