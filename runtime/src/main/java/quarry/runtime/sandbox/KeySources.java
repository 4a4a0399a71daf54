package quarry.runtime.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Writes the calls that show {@link KeyWatch} what a memo's key was copied from, and {@link
 * KeyOrders} what it holds. Each such object is kept in a local variable of its own from where the
 * method gets it.
 */
final class KeySources {
  /** A local variable: for the value with that origin, or for the note taken after that site. */
  private record Local(Site site, boolean isNote) {}

  private record Start(int table, Local local) {}

  private final Reach reach;
  private final Map<JobClass.Method, List<Local>> locals = new HashMap<>();
  private final Map<Site, List<Start>> starts = new HashMap<>();

  /** The pieces of keys that may hold a set or a map, with their numbers. */
  private final Map<Local, Integer> pieces = new HashMap<>();

  /** Those of them on which the work from a site on depends. */
  private final Map<Site, List<Local>> worked = new HashMap<>();

  /** Those that a site looks up. */
  private final Map<Site, List<Local>> lookedUp = new HashMap<>();

  /** For each site after which a note is taken: the piece of a key that it completes. */
  private final Map<Site, MemoKey.Piece> notes = new HashMap<>();

  KeySources(Reach reach) {
    this.reach = reach;
  }

  /** Gives whether the memo's key is copied from anything that could change. */
  boolean add(Memo memo, int table) {
    List<Local> found = new ArrayList<>();
    for (int origin : memo.key.copied) {
      memo.key.likesOf(origin).stream()
          .filter(like -> (like < 0 || !memo.miss.get(like)) && isWatched(memo.method, like))
          .forEach(like -> found.add(new Local(new Site(memo.method, like), false)));
    }
    boolean hasSources = !found.isEmpty();
    for (MemoKey.Piece piece : memo.key.unsettled) {
      var site = new Site(memo.method, piece.madeAt());
      notes.put(site, piece);
      found.add(new Local(site, true));
    }
    List<Local> known = locals.computeIfAbsent(memo.method, _ -> new ArrayList<>());
    for (Local local : found.stream().distinct().toList()) {
      if (local.isNote() || !isUsedUp(memo, local.site().at())) {
        starts.computeIfAbsent(memo.start(), _ -> new ArrayList<>()).add(new Start(table, local));
      }
      if (!known.contains(local)) {
        known.add(local);
      }
    }
    addPieces(memo, known);
    return hasSources;
  }

  private void addPieces(Memo memo, List<Local> known) {
    List<Local> held =
        memo.key.held.stream()
            .flatMap(origin -> memo.key.likesOf(origin).stream())
            .filter(origin -> origin < 0 || !memo.miss.get(origin))
            .filter(origin -> MemoKey.mayChange(memo.method, origin, reach.classes))
            .filter(
                origin -> StaticTypes.mayBeMutable(memo.method.castTypeOf(origin), reach.classes))
            .map(origin -> new Local(new Site(memo.method, origin), false))
            .distinct()
            .toList();
    for (Local local : held) {
      pieces.putIfAbsent(local, pieces.size());
      if (!known.contains(local)) {
        known.add(local);
      }
    }
    lookedUp.put(memo.test(), held);
    Stream.concat(Stream.of(memo.start()), memo.earlyCalls())
        .forEach(site -> worked.computeIfAbsent(site, _ -> new ArrayList<>()).addAll(held));
  }

  /** Whether any key may hold a set or a map. */
  boolean mayHaveOrders() {
    return !pieces.isEmpty();
  }

  /** What a miss does with static fields, {@link Misses} sees. */
  private boolean isWatched(JobClass.Method method, int origin) {
    return MemoKey.mayChange(method, origin, reach.classes)
        && !(origin >= 0
            && method.values().instruction(origin) instanceof FieldInstruction read
            && (read.opcode() == Opcode.GETSTATIC
                || reach.classes.isEnum(read.owner().asSymbol())));
  }

  /**
   * Whether it is an array of numbers that the method makes, and that nothing sees after the miss.
   */
  private boolean isUsedUp(Memo memo, int origin) {
    DataFlow values = memo.method.values();
    boolean isNew =
        origin >= 0
            && (values.instruction(origin).opcode() == Opcode.NEWARRAY
                || (values.instruction(origin) instanceof InvokeInstruction maker
                    && reach.checker.check(maker) instanceof Checker.Call
                    && maker.name().stringValue().matches("clone|toCharArray|copyOf(Range)?")
                    && memo.method.castTypeOf(origin).descriptorString().matches("\\[.")));
    BitSet later = values.flow.reachable(memo.start().at(), origin);
    return isNew
        && !values.flow.hasHandlers()
        && values.usersOf(origin).stream()
            .filter(user -> !memo.miss.get(user.at()))
            .allMatch(user ->
                !later.get(user.at()) && keepsNothing(values.instruction(user.at()), user.index()));
  }

  private static boolean keepsNothing(Instruction user, int operand) {
    return user instanceof InvokeInstruction call
        ? call.owner().asInternalName().matches("java/(util/Arrays|lang/String)")
            && call.name().stringValue().matches("toString|sort|fill|valueOf|<init>")
        : operand == 0 && user.opcode().name().matches(".ALOAD|.ASTORE|ARRAYLENGTH");
  }

  int slotsOf(JobClass.Method method) {
    return locals.getOrDefault(method, List.of()).size();
  }

  void writeEntry(JobClass.Method method, CodeBuilder code, int freeSlot) {
    for (Local local : locals.getOrDefault(method, List.of())) {
      if (local.site().at() < 0) {
        code.aload(DataFlow.parameter(local.site().at()));
      } else {
        code.aconst_null();
      }
      code.astore(slotOf(local, freeSlot));
    }
  }

  void writeBefore(Site site, CodeBuilder code, int freeSlot) {
    for (Local piece : lookedUp.getOrDefault(site, List.of())) {
      Support.call(code.aload(slotOf(piece, freeSlot)), KeyOrders.class, "lookingUp");
    }
    for (Local piece : worked.getOrDefault(site, List.of())) {
      code.aload(slotOf(piece, freeSlot)).loadConstant(Objects.requireNonNull(pieces.get(piece)));
      Support.call(code, KeyOrders.class, "keyHolds");
    }
    for (Start start : starts.getOrDefault(site, List.of())) {
      int slot = slotOf(start.local(), freeSlot);
      code.aload(slot).loadConstant(start.table());
      if (start.local().isNote()) {
        Support.call(code, KeyWatch.class, "mustBeAsNoted").aconst_null().astore(slot);
      } else {
        Support.call(code, KeyWatch.class, "copiedFrom");
      }
    }
  }

  void writeAfter(Site site, CodeBuilder code, int freeSlot) {
    for (Local local : locals.getOrDefault(site.method(), List.of())) {
      if (!local.isNote()
          && local.site().at() >= 0
          && MemoKey.madeAt(site.method(), local.site().at()) == site.at()) {
        code.dup().astore(slotOf(local, freeSlot));
      }
    }
    MemoKey.Piece piece = notes.get(site);
    if (piece != null) {
      if (MemoKey.mayChange(site.method(), piece.origin(), reach.classes)) {
        Support.call(code.dup().aconst_null().swap(), KeyWatch.class, "note");
      } else {
        code.aconst_null();
      }
      for (int source : piece.sources()) {
        int slot = slotOf(new Local(new Site(site.method(), source), false), freeSlot);
        if (slot < freeSlot) {
          Support.call(code.aload(slot), KeyWatch.class, "note");
        }
      }
      code.astore(slotOf(new Local(site, true), freeSlot));
    }
  }

  /** {@code freeSlot} itself if there is no such variable. */
  private int slotOf(Local local, int freeSlot) {
    return freeSlot - 1 - locals.getOrDefault(local.site().method(), List.of()).indexOf(local);
  }
}
