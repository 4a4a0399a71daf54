package quarry.runtime.sandbox;

import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.FieldUses.Kind;
import quarry.runtime.sandbox.FieldUses.Use;

/**
 * In plain Java a task sees what earlier tasks left in static fields, and in a job it cannot. So
 * for each field this picks a discipline under which that makes no difference, and which all tasks
 * are then held to. A wrong pick fails a task that could have run, and never changes a value.
 */
final class StaticPlan {
  /** What every task must do with one field. */
  enum Discipline {
    /** Leave it as it was found. */
    RESTORE,
    /** Set or clear it before reading it. */
    SET_FIRST,
    /** Write each element of the array before reading that element. */
    WRITE_FIRST,
    /** Nothing, since it is a memo table or is never read. */
    FREE
  }

  /**
   * A field of which a task may need its own version.
   *
   * @param changedAt the likeliest place, for messages
   * @param isAssigned whether tasks assign to the field itself
   * @param isWritten whether they are known to change what it holds
   * @param precedesRoot whether the root's constructor may change it, so that no task comes first
   */
  record Slot(
      int index,
      JobClass.Field field,
      Discipline discipline,
      String changedAt,
      boolean isAssigned,
      boolean isWritten,
      boolean precedesRoot,
      boolean isMemo) {
    /** Whether every task finds it as the initialisers left it. */
    boolean isConstant() {
      return !isAssigned && discipline == Discipline.RESTORE && !isKnownCache();
    }

    boolean isKnownCache() {
      return KNOWN_CACHES.matcher(field.id()).matches();
    }
  }

  /**
   * The fields of libraries whose maps are caches, though too roundabout for {@link Memo}: Commons
   * Math's rules of quadrature, and its Jacobi polynomials.
   */
  private static final Pattern KNOWN_CACHES =
      Pattern.compile(
          "org\\.apache\\.commons\\.math3\\.analysis\\.(integration\\.IterativeLegendreGaussIntegrator\\.FACTORY"
              + "|polynomials\\.PolynomialsUtils\\.JACOBI_COEFFICIENTS)");

  final List<Slot> slots = new ArrayList<>();
  final CodeWalk tasks;

  private final Reach reach;
  private final Callees callees;
  private final Map<JobClass.Field, FieldUses> uses = new LinkedHashMap<>();
  private final Map<String, Slot> byId = new HashMap<>();
  private final Map<JobClass.Field, List<Memo>> memos = new LinkedHashMap<>();

  /** Tables that are filled only along with a memo. */
  private final Set<JobClass.Field> companions = new HashSet<>();

  private final Map<Site, MemoKey.Check> keyChecks = new HashMap<>();
  private final Map<Site, Integer> readModes = new HashMap<>();
  private final Map<Site, List<Use>> elementUses = new HashMap<>();

  StaticPlan(Reach reach, Callees callees) {
    this.reach = reach;
    this.callees = callees;
    tasks = CodeWalk.ofTasks(reach, callees);
    for (JobClass type : reach.present()) {
      for (JobClass.Field field : type.fields.values()) {
        if (field.isStatic() || reach.classes.isEnum(type)) {
          uses.put(field, new FieldUses(field, reach, callees, tasks));
        }
      }
    }
    uses.values().stream().filter(of -> !of.isNeverRead()).forEach(this::findMemos);
    while (memos.entrySet().removeIf(memo -> !standsAlone(memo.getKey(), memo.getValue()))) {
      // One memo may call another, and falls with it.
    }
    memos.forEach((field, found) -> found.forEach(memo -> markCompanions(field, memo)));
    memos.values().forEach(this::guardKeys);
    uses.values().forEach(this::addSlot);
    // The survey asks about the fields of static objects too late for checks to be written.
    for (Slot slot : slots) {
      ClassDesc type = slot.field().type();
      JobClass own =
          type.isClassOrInterface() ? reach.classes.find(Platform.internalName(type)) : null;
      if (own != null && reach.classes.isAuthors(own.name)) {
        own.instanceFields().stream()
            .filter(field -> !uses.containsKey(field) && findsMemos(field))
            .forEach(field -> guardKeys(memos.getOrDefault(field, List.of())));
      }
    }
  }

  @Nullable Slot slotOf(String fieldId) {
    return byId.get(fieldId);
  }

  /** One of the modes of {@link Statics}, for an instruction that reads a field with a slot. */
  int readMode(Site read) {
    return readModes.getOrDefault(read, Statics.READS);
  }

  /** What this instruction does to arrays that are held to {@link Discipline#WRITE_FIRST}. */
  List<Use> elementUses(Site site) {
    return elementUses.getOrDefault(site, List.of());
  }

  /** What must hold at this instruction for a memo's key to lose nothing. */
  MemoKey.@Nullable Check keyCheck(Site site) {
    return keyChecks.get(site);
  }

  private void guardKeys(List<Memo> found) {
    found.forEach(memo -> keyChecks.putAll(memo.key.checks));
  }

  /** Whether only the job's first task can read the field, so that it is as good as a local. */
  boolean isRootsOwn(JobClass.Field field) {
    JobClass main = reach.main();
    boolean isMadeByTasks =
        main.methods.values().stream()
            .filter(method -> method.name.equals("<init>"))
            .flatMap(constructor -> tasks.callersOf(constructor).stream())
            .anyMatch(site -> !tasks.isInConstruction(site));
    return tasks.accessesOf(field).stream()
        .map(Site::method)
        .allMatch(method ->
            method.owner == main
                && tasks.callersOf(method).isEmpty()
                && (method.name.equals("<init>") || (method.name.equals("run") && !isMadeByTasks)));
  }

  /** Whether the field is a memo, so that a change to it is none that shows. */
  boolean isMemo(JobClass.Field field) {
    return findsMemos(field)
        && memos.getOrDefault(field, List.of()).stream()
            .allMatch(memo -> keyChecks.keySet().containsAll(memo.key.checks.keySet()));
  }

  private boolean findsMemos(JobClass.Field field) {
    var of = new FieldUses(field, reach, callees, tasks);
    if (!isAuthors(field) && of.has(Kind.ASSIGN)) {
      // A library hands out views that could write, and lets go of what it no longer needs.
      of.all.removeIf(use -> use.kind() != Kind.GET && use.kind() != Kind.ASSIGN);
      if (of.writes().stream().allMatch(StaticPlan::forgets) && !field.type().isPrimitive()) {
        return true;
      }
    }
    if (!memos.containsKey(field)) {
      findMemos(of);
    }
    return memos.containsKey(field) && standsAlone(field, memos.get(field));
  }

  private void findMemos(FieldUses of) {
    boolean isVariable = of.has(Kind.ASSIGN);
    List<Memo> found = new ArrayList<>();
    for (Use store : of.writes()) {
      if (store.direct() && ((store.kind() == Kind.ASSIGN) == isVariable) && remembers(store)) {
        List<Use> lookups =
            of.all.stream()
                .filter(use -> use.site().method() == store.site().method() && use.direct())
                .filter(use -> isVariable ? use.kind() == Kind.GET : !use.kind().writes())
                .toList();
        Memo memo =
            Memo.match(
                store,
                lookups,
                of.field,
                reach,
                () -> new CodeWalk(reach, callees, !isAuthors(of.field)));
        if (memo != null) {
          found.add(memo);
        }
      }
    }
    if (!found.isEmpty() && of.all.stream().allMatch(use -> fits(use, found, isVariable))) {
      memos.put(of.field, found);
    }
  }

  private static boolean remembers(Use write) {
    return switch (write.kind()) {
      case ASSIGN, FILL -> true;
      case STORE -> write.site().instruction().opcode() != Opcode.INVOKESTATIC;
      default -> write.called().equals("add");
    };
  }

  private static boolean fits(Use use, List<Memo> memos, boolean isVariable) {
    Site site = use.site();
    if (!use.kind().writes() && (isVariable || !use.direct())) {
      return true;
    } else if (use.direct() && (forgets(use) || decidesToClear(use))) {
      return true;
    }
    return memos.stream()
        .anyMatch(memo ->
            (isVariable || !use.direct())
                ? memo.covers(site) || (isVariable && memo.reached.covers(site.method()))
                : memo.grows() ? fitsGrowing(use, memo) : fitsKeyed(use, memo));
  }

  private static boolean forgets(Use use) {
    int value = use.site().instruction().opcode() == Opcode.PUTFIELD ? 1 : 0;
    return use.called().equals("clear")
        || (use.kind() == Kind.ASSIGN && FieldUses.isZero(use.site(), value));
  }

  /** As in {@code if (MEMO.size() > LIMIT) MEMO.clear()}. */
  private static boolean decidesToClear(Use use) {
    DataFlow values = use.site().method().values();
    return use.called().equals("size")
        && values.usersOf(use.site().at()).stream()
            .allMatch(test -> {
              int call = values.flow.following(values.flow.following(test.at()));
              return values.flow.successors(test.at()).contains(values.flow.following(call))
                  && values.instruction(call) instanceof InvokeInstruction invoke
                  && invoke.name().equalsString("clear");
            });
  }

  private static boolean fitsKeyed(Use use, Memo memo) {
    return (use.kind() == Kind.LOOKUP || (remembers(use) && memo.covers(use.site())))
        && memo.hasKeyOf(use.site());
  }

  /** Outside the loop that lengthens it, the list's size shows what other tasks asked for. */
  private static boolean fitsGrowing(Use use, Memo memo) {
    DataFlow values = use.site().method().values();
    return use.site().method() == memo.method
        && (memo.covers(use.site())
            || use.kind() == Kind.LOOKUP
            || (use.called().equals("size")
                && values.usersOf(use.site().at()).stream()
                    .allMatch(user -> values.instruction(user.at()) instanceof BranchInstruction)));
  }

  /** Whether a hit, which skips the work, neither misses nor hides a change to another field. */
  private boolean standsAlone(JobClass.Field field, List<Memo> found) {
    return found.stream()
        .allMatch(memo ->
            othersWritten(field, memo).stream()
                .allMatch(of ->
                    of.isNeverRead() || memos.containsKey(of.field) || isCompanion(of, memo)));
  }

  private List<FieldUses> othersWritten(JobClass.Field field, Memo memo) {
    return memo.reached.accesses.keySet().stream()
        .filter(other -> !other.equals(field) && isAuthors(other) == isAuthors(field))
        .map(uses::get)
        .filter(of -> of != null && !of.writes().isEmpty())
        .toList();
  }

  private static boolean isCompanion(FieldUses table, Memo memo) {
    return memo.hasKey()
        ? table.all.stream()
            .allMatch(use -> use.direct() ? fitsKeyed(use, memo) : !use.kind().writes())
        : table.writes().stream()
            .allMatch(use -> memo.covers(use.site()) || memo.reached.covers(use.site().method()));
  }

  private void markCompanions(JobClass.Field field, Memo memo) {
    for (FieldUses of : othersWritten(field, memo)) {
      if (!memos.containsKey(of.field) && isCompanion(of, memo)) {
        companions.add(of.field);
        memo.reached.accessesOf(of.field).forEach(site -> readModes.put(site, Statics.SETS));
      }
    }
  }

  private void addSlot(FieldUses of) {
    JobClass.Field field = of.field;
    boolean assigned = field.isStatic() && !field.is(AccessFlag.FINAL) && of.has(Kind.ASSIGN);
    List<Use> writes = of.writes();
    boolean written = writes.stream().anyMatch(use -> use.kind() != Kind.ASSIGN);
    if (assigned || written || StaticTypes.mayBeMutable(field.type(), reach.classes)) {
      Discipline discipline = writes.isEmpty() ? Discipline.RESTORE : choose(of);
      String place =
          writes.stream()
              .map(Use::site)
              .findFirst()
              .or(() -> tasks.accessesOf(field).stream().findFirst())
              .map(Site::place)
              .orElse("a task");
      slots.add(
          new Slot(
              slots.size(),
              field,
              discipline,
              place,
              assigned,
              written,
              writes.stream().map(Use::site).anyMatch(tasks::isInConstruction),
              memos.containsKey(field)));
      if (byId.put(field.id(), slots.getLast()) != null) {
        throw new IllegalArgumentException(field.id() + " is declared twice");
      }
    }
  }

  private Discipline choose(FieldUses of) {
    List<Memo> found = memos.get(of.field);
    List<Site> reads = tasks.accessesOf(of.field);
    if (of.isNeverRead() || (found != null && !of.has(Kind.ASSIGN))) {
      return Discipline.FREE;
    } else if (!of.field.isStatic()) {
      return Discipline.RESTORE;
    } else if (found != null) {
      reads.stream()
          .filter(read -> found.stream().anyMatch(memo -> memo.method == read.method()))
          .forEach(read -> readModes.put(read, Statics.TESTS));
      return Discipline.SET_FIRST;
    } else if (companions.contains(of.field) || of.all.getFirst().kind() == Kind.ASSIGN) {
      return Discipline.SET_FIRST;
    } else if (resets(of.all.getFirst(), of.field)) {
      reads.stream()
          .filter(read -> isFirstReset(read, of))
          .forEach(read -> readModes.put(read, Statics.SETS));
      if (reads.stream().anyMatch(readModes::containsKey)) {
        return Discipline.SET_FIRST;
      }
    }
    if (!isBuffer(of)) {
      return Discipline.RESTORE;
    }
    of.all.stream()
        .filter(use -> use.direct() && use.kind() != Kind.ESCAPE)
        .forEach(use -> elementUses.computeIfAbsent(use.site(), _ -> new ArrayList<>()).add(use));
    return Discipline.WRITE_FIRST;
  }

  private static boolean resets(Use use, JobClass.Field field) {
    boolean fillsAll =
        use.kind() == Kind.STORE
            && use.called().matches("fill|setAll")
            && use.site().method().values().operandsOf(use.site().at()).size() == 2
            && field.type().isArray()
            && !field.type().componentType().isArray();
    return use.direct() && (use.kind() == Kind.RESET || fillsAll);
  }

  /** Whether the first thing that is done with what this instruction reads is to reset it. */
  private static boolean isFirstReset(Site read, FieldUses of) {
    DataFlow values = read.method().values();
    return values.usersOf(read.at()).stream()
        .findFirst()
        .map(user -> new Site(read.method(), user.at()))
        .filter(site ->
            of.all.stream().anyMatch(use -> use.site().equals(site) && resets(use, of.field)))
        .filter(site ->
            IntStream.range(read.at(), site.at())
                .noneMatch(at -> values.flow.successors(at).size() > 1))
        .isPresent();
  }

  /** An array that is written before it is read, and whose writes are not undone at the end. */
  private static boolean isBuffer(FieldUses of) {
    ClassDesc type = of.field.type();
    Use first = of.all.getFirst();
    Use last = of.writes().getLast();
    boolean undoes =
        last.site().instruction() instanceof ArrayStoreInstruction
            && FieldUses.isZero(last.site(), 2)
            && first.site().instruction() instanceof ArrayStoreInstruction
            && first.site().method() == last.site().method()
            && !FieldUses.isZero(first.site(), 2);
    return type.isArray()
        && first.kind() == Kind.STORE
        && !undoes
        && of.all.stream().allMatch(StaticPlan::canBeWatched);
  }

  private static boolean canBeWatched(Use use) {
    return switch (use.kind()) {
      case LOOKUP, READ -> true;
      case STORE -> use.direct();
      case UPDATE -> use.direct() && use.called().matches("sort|parallelSort");
      case ESCAPE -> !use.direct();
      default -> false;
    };
  }

  private boolean isAuthors(JobClass.Field field) {
    return reach.classes.isAuthors(field.owner().name);
  }
}
