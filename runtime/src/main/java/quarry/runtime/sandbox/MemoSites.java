package quarry.runtime.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import quarry.runtime.sandbox.FieldUses.Kind;
import quarry.runtime.sandbox.FieldUses.Use;

/** Writes the calls that let {@link Misses} and {@link KeyChecks} see what memos do. */
final class MemoSites {
  /** {@code isOfObject} if only some objects with that field outlast the task. */
  private record Store(int table, Kind kind, boolean isOfObject) {}

  private final Reach reach;
  private final Map<Site, MemoKey.Check> keyChecks = new HashMap<>();
  private final Map<Site, Store> stores = new HashMap<>();

  /** The tables on whose miss an instruction works. */
  private final Map<Site, Set<Integer>> working = new HashMap<>();

  /** The tables whose miss is over when an instruction begins. */
  private final Map<Site, Set<Integer>> ending = new HashMap<>();

  private final Map<Site, Set<Integer>> peeks = new HashMap<>();

  MemoSites(Reach reach) {
    this.reach = reach;
  }

  /** {@code writes} are the stores whose values must stay as the miss leaves them. */
  void add(int table, JobClass.Field field, Memo memo, List<Use> writes) {
    keyChecks.putAll(memo.key.checks);
    boolean isOfObject = !field.isStatic() && !reach.classes.isEnum(field.owner());
    List<Use> own = writes.stream().filter(use -> memo.isInMiss(use.site())).toList();
    own.forEach(use -> stores.put(use.site(), new Store(table, use.kind(), isOfObject)));
    memo.work().filter(this::mayUseStatics).forEach(site -> add(working, site, table));
    if (own.stream().anyMatch(use -> use.kind() != Kind.FILL)) {
      memo.miss.stream().forEach(at -> addEnds(memo, at, table));
    }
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
    MemoKey.Check check = keyChecks.get(site);
    if (check != null) {
      check.writeBefore(code, freeSlot, place.get());
    }
    Store store = stores.get(site);
    if (store != null) {
      writeBeforeStore(store, new Spill(code, site.instruction(), freeSlot), code);
    }
    call(working, site, code, "enter");
    itself.run();
    call(working, site, code, "leave");
    if (store != null && store.kind() == Kind.FILL) {
      Support.call(code.dup_x1().swap().loadConstant(store.table()), Misses.class, "stored");
      Support.call(code.loadConstant(store.table()), Misses.class, "ends");
    }
  }

  /** The value of {@code computeIfAbsent} is known only afterwards, so its holder stays behind. */
  private static void writeBeforeStore(Store store, Spill operands, CodeBuilder code) {
    int value = operands.types.size() - 1;
    if (store.kind() != Kind.FILL) {
      operands.loadIfObject(value);
    }
    if (store.isOfObject()) {
      operands.load(0);
    } else {
      code.aconst_null();
    }
    if (store.kind() != Kind.FILL) {
      Support.call(code.loadConstant(store.table()), Misses.class, "stored");
    }
    operands.reload();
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

  private boolean mayUseStatics(Site site) {
    Instruction instruction = site.instruction();
    return switch (reach.checker.check(instruction)) {
      case Checker.OwnField(JobClass.Field field) ->
          field.isStatic() || reach.classes.isEnum(field.owner());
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
