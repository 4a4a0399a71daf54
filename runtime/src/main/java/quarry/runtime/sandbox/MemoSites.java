package quarry.runtime.sandbox;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import quarry.runtime.sandbox.FieldUses.Kind;
import quarry.runtime.sandbox.FieldUses.Use;

/** Writes the calls that let {@link Misses} and {@link KeyChecks} see what memos do. */
final class MemoSites {
  /** {@code isOfObject} if only some objects with that field outlast the task. */
  private record Store(int table, Kind kind, boolean isOfObject) {}

  /** Whether tasks empty the table of any memo with a key. */
  boolean emptiesATable;

  private final Reach reach;
  private final Map<Site, MemoKey.Check> keyChecks = new HashMap<>();
  private final Map<Site, MemoKey.Check> textChecks = new HashMap<>();
  private final Map<Site, Store> stores = new HashMap<>();

  /** The tables on whose miss an instruction works. */
  private final Map<Site, Set<Integer>> working = new HashMap<>();

  /** The tables whose miss is over when an instruction begins. */
  private final Map<Site, Set<Integer>> ending = new HashMap<>();

  private final Map<Site, Set<Integer>> peeks = new HashMap<>();

  /** The stores that a miss makes before it has done its work, and the lookups of their tables. */
  private final Map<Site, Set<Integer>> opening = new HashMap<>();

  private final Map<Site, Set<Integer>> lookups = new HashMap<>();

  /** The calls of {@code get} on lists that grow. */
  private final Set<Site> grownReads = new HashSet<>();

  private final KeySources sources;
  private final List<Memo> all = new ArrayList<>();

  MemoSites(Reach reach) {
    this.reach = reach;
    sources = new KeySources(reach);
  }

  /** How many local variables the method needs for this. They lie just below the free ones. */
  int slotsOf(JobClass.Method method) {
    return sources.slotsOf(method) + (catches(method) ? 1 : 0);
  }

  /** Whether the site is in a miss whose key determines the value with that origin. */
  boolean isPartOfAKey(Site site, int origin) {
    return all.stream().anyMatch(memo -> memo.isInMiss(site) && memo.key.determines(origin));
  }

  boolean keysMayHaveOrders() {
    return sources.mayHaveOrders();
  }

  private boolean catches(JobClass.Method method) {
    return !all.isEmpty() && method.code().stream().anyMatch(ExceptionCatch.class::isInstance);
  }

  void writeEntry(JobClass.Method method, CodeBuilder code, int freeSlot) {
    sources.writeEntry(method, code, freeSlot);
    if (catches(method)) {
      Support.call(code, Misses.class, "depthHere").istore(freeSlot - slotsOf(method));
    }
  }

  void writeCatch(JobClass.Method method, Label handler, CodeBuilder code, int freeSlot) {
    if (catches(method)) {
      boolean isInMiss =
          all.stream().anyMatch(memo -> memo.method == method && memo.catchesAt(handler));
      code.dup().iload(freeSlot - slotsOf(method)).loadConstant(isInMiss ? 1 : 0);
      Support.call(code, Misses.class, "caught");
    }
  }

  /** {@code writes} are the stores whose values must stay as the miss leaves them. */
  void add(int table, boolean isOfObject, Memo memo, List<Use> writes) {
    keyChecks.putAll(memo.key.checks);
    textChecks.putAll(memo.key.textChecks);
    List<Use> own = writes.stream().filter(use -> memo.isInMiss(use.site())).toList();
    own.forEach(use -> stores.put(use.site(), new Store(table, use.kind(), isOfObject)));
    memo.work().filter(this::mustBeWatched).forEach(site -> add(working, site, table));
    all.add(memo);
    boolean hasSources = sources.add(memo, table);
    if (memo.fillsOnce
        || own.stream().anyMatch(use -> use.kind() != Kind.FILL)
        || (hasSources && memo.store.kind() != Kind.FILL)) {
      memo.miss.stream().forEach(at -> addEnds(memo, at, table));
    }
  }

  /** Lets {@link OpenEntries} see the table's entries, if a miss stores one early. */
  void addOpenEntries(int table, List<Memo> memos, FieldUses of) {
    List<Site> early =
        of.writes().stream()
            .filter(use ->
                use.direct()
                    && (use.kind() == Kind.ASSIGN
                        || (use.kind() == Kind.STORE && !of.has(Kind.ASSIGN))))
            .map(Use::site)
            .filter(store -> memos.stream().anyMatch(memo -> isEarly(store, memo)))
            .toList();
    if (early.isEmpty() || memos.getFirst().fillsOnce) {
      return;
    }
    early.forEach(store -> add(opening, store, table));
    memos.forEach(memo -> memo.miss.stream().forEach(at -> addEnds(memo, at, table)));
    Kind lookup = of.has(Kind.ASSIGN) ? Kind.GET : Kind.LOOKUP;
    of.all.stream()
        .filter(use -> use.direct() && use.kind() == lookup)
        .map(Use::site)
        .filter(site -> memos.stream().anyMatch(memo -> memo.hides(site)))
        .filter(site -> memos.stream().noneMatch(memo -> memo.isInMiss(site)))
        .forEach(site -> add(lookups, site, table));
  }

  private boolean isEarly(Site store, Memo memo) {
    return memo.isInMiss(store)
        && store.instruction().opcode() != Opcode.INVOKESTATIC
        && memo.missAfter(store).anyMatch(site -> isCall(site) || mayThrow(site));
  }

  private static boolean mayThrow(Site site) {
    return site.instruction().opcode().name().matches("ATHROW|[IL](DIV|REM)|.ALOAD");
  }

  void addGrowingList(FieldUses of) {
    of.all.stream()
        .filter(use -> use.direct() && use.kind() == Kind.LOOKUP)
        .map(Use::site)
        .filter(site -> Spill.typesOf(site.instruction()).equals(List.of(CD_Object, CD_int)))
        .forEach(grownReads::add);
  }

  /** A read of an object's field that would show whether an earlier task has set it. */
  void addPeek(int table, Site read) {
    add(peeks, read, table);
  }

  /** Writes the instruction, which {@code itself} does, with what goes before and after it. */
  void write(Site site, Supplier<String> place, CodeBuilder code, int freeSlot, Runnable itself) {
    call(ending, site, code, "ends");
    for (int table : peeks.getOrDefault(site, Set.of())) {
      Support.call(code.dup().loadConstant(table), Misses.class, "peeks");
    }
    if (grownReads.contains(site)) {
      Support.call(code.dup2(), GrowingLists.class, "reading");
    }
    Stream.of(keyChecks, textChecks)
        .flatMap(checks -> Stream.ofNullable(checks.get(site)))
        .forEach(check -> check.writeBefore(code, freeSlot, place.get()));
    sources.writeBefore(site, code, freeSlot);
    callWithEntry(lookups, site, code, freeSlot, "looksUp");
    callWithEntry(opening, site, code, freeSlot, "opens");
    Store store = stores.get(site);
    if (store != null) {
      writeBeforeStore(store, new Spill(code, site.instruction(), freeSlot), code);
    }
    call(working, site, code, "enter");
    itself.run();
    call(working, site, code, "leave");
    if (store != null && store.kind() == Kind.FILL) {
      Support.call(code.dup_x2().loadConstant(store.table()), Misses.class, "stored");
      Support.call(code.loadConstant(store.table()), Misses.class, "ends");
    }
    sources.writeAfter(site, code, freeSlot);
  }

  /** The value of {@code computeIfAbsent} is known only afterwards, so the rest stays behind. */
  private static void writeBeforeStore(Store store, Spill operands, CodeBuilder code) {
    int value = operands.types.size() - 1;
    if (store.isOfObject()) {
      operands.load(0);
    } else {
      code.aconst_null();
    }
    if (value == 2) {
      operands.loadIfObject(1);
    } else {
      code.aconst_null();
    }
    if (store.kind() != Kind.FILL) {
      operands.loadIfObject(value);
      Support.call(code.loadConstant(store.table()), Misses.class, "stored");
    }
    operands.reload();
  }

  /** Passes what holds the entry that the instruction reads or writes, and its key. */
  private static void callWithEntry(
      Map<Site, Set<Integer>> tables, Site site, CodeBuilder code, int freeSlot, String method) {
    Opcode opcode = site.instruction().opcode();
    for (int table : tables.getOrDefault(site, Set.of())) {
      var operands = new Spill(code, site.instruction(), freeSlot);
      if (opcode == Opcode.GETSTATIC || opcode == Opcode.PUTSTATIC) {
        code.aconst_null().aconst_null();
      } else if (opcode == Opcode.GETFIELD || opcode == Opcode.PUTFIELD) {
        operands.load(0).aconst_null();
      } else {
        operands.load(0);
        operands.loadBoxed(1);
      }
      Support.call(code.loadConstant(table), OpenEntries.class, method);
      operands.reload();
    }
  }

  /** Whether a store's value may hold anything that a task can change, or tell from its like. */
  static boolean storesObject(Use store, JobClasses classes, Comparands comparands) {
    ClassDesc type = Spill.typesOf(store.site().instruction()).getLast();
    return store.kind() == Kind.FILL
        || type.isArray()
        || StaticTypes.mayBeMutable(type, classes)
        || (!type.isPrimitive() && !comparands.isEmpty());
  }

  private void addEnds(Memo memo, int at, int table) {
    Flow flow = memo.method.values().flow;
    if (flow.code.get(at) instanceof ReturnInstruction) {
      add(ending, new Site(memo.method, at), table);
    }
    flow.successors(at).stream()
        .filter(next -> !memo.miss.get(next))
        .forEach(next -> add(ending, new Site(memo.method, next), table));
  }

  private boolean mustBeWatched(Site site) {
    return reach.checker.check(site.instruction()) instanceof Checker.OwnField(JobClass.Field field)
        ? field.isStatic() || reach.classes.isEnum(field.owner())
        : isCall(site)
            || (site.instruction() instanceof TypeCheckInstruction test
                && KeyKinds.isFiner(test, reach));
  }

  private boolean isCall(Site site) {
    Instruction instruction = site.instruction();
    return switch (reach.checker.check(instruction)) {
      case Checker.OwnCall _ -> true;
      case Checker.Call _ ->
          !Conversions.isBox(((InvokeInstruction) instruction).owner().asSymbol());
      default -> false;
    };
  }

  private static void add(Map<Site, Set<Integer>> tables, Site site, int table) {
    tables.computeIfAbsent(site, _ -> new TreeSet<>()).add(table);
  }

  private static void call(
      Map<Site, Set<Integer>> tables, Site site, CodeBuilder code, String method) {
    for (int table : tables.getOrDefault(site, Set.of())) {
      Support.call(code.loadConstant(table), Misses.class, method);
    }
  }
}
