package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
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
    /** Assign to it before reading it. */
    ASSIGN_FIRST,
    /** Clear or fill what it holds before any other use. */
    RESET_FIRST,
    /** Write each element of the array before reading that element. */
    WRITE_FIRST,
    /** Leave the values of this memo table as they are. */
    MEMO,
    /** The same for a variable that is set on first use, and read it only after that. */
    LAZY,
    /** Use it first, and change it only, in the miss of such a variable. */
    COMPANION,
    /** Nothing, since it is never read. */
    FREE;

    boolean mustBeSet() {
      return this == ASSIGN_FIRST || this == RESET_FIRST || this == LAZY || this == COMPANION;
    }

    boolean isRemembered() {
      return this == MEMO || this == LAZY || this == COMPANION;
    }
  }

  /**
   * A field of which a task may need its own version. A field of an enum has one for each constant,
   * in their order.
   *
   * @param changedAt the likeliest place, for messages
   * @param isAssigned whether tasks assign to the field itself
   * @param isWritten whether they are known to change what it holds
   * @param precedesRoot whether the root's constructor may change it, so that no task comes first
   * @param dimensions how many levels of its array count as the field's own
   * @param filledBy for a companion, the number of its memo
   * @param isKnownCache whether it is one of the {@link KnownCaches}
   */
  record Slot(
      int index,
      JobClass.Field field,
      Discipline discipline,
      String changedAt,
      boolean isAssigned,
      boolean isWritten,
      boolean precedesRoot,
      int dimensions,
      int filledBy,
      boolean isKnownCache) {
    /** Whether every task finds it as the initialisers left it. */
    boolean isConstant() {
      return !isAssigned && discipline == Discipline.RESTORE && !isKnownCache;
    }
  }

  final List<Slot> slots = new ArrayList<>();
  final List<Memos.Table> tables = new ArrayList<>();
  final CodeWalk tasks;
  final Comparands comparands;
  final Lookalikes lookalikes;
  final InitialiserSites initialiserSites;
  final Memos memos;
  final MemoSites memoSites;
  final KeyClasses keyClasses;
  final ScratchSites scratchSites;
  final ScratchParts scratchParts;

  /**
   * Whether an initialiser that may run amid a task reads one of the author's changeable fields.
   */
  boolean hasLateReads;

  final Reach reach;
  private final Map<JobClass.Field, FieldUses> uses = new LinkedHashMap<>();
  private final Map<String, List<Slot>> byId = new HashMap<>();
  private final Map<Site, Integer> readModes = new HashMap<>();
  private final Map<JobClass.Field, ConstantDesc> blanks = new HashMap<>();
  private @Nullable Boolean rootMayHoldAStatic;

  /** {@code doubted} names the fields for which {@link StaticSurvey} has refuted a first guess. */
  StaticPlan(Reach reach, Callees callees, Set<String> doubted) {
    this.reach = reach;
    tasks = CodeWalk.ofTasks(reach, callees);
    for (JobClass type : reach.present()) {
      for (JobClass.Field field : type.fields.values()) {
        if (field.isStatic() || reach.classes.isEnum(type)) {
          uses.put(field, new FieldUses(field, reach, callees, tasks));
        }
      }
    }
    comparands = new Comparands(reach, tasks);
    lookalikes = new Lookalikes(reach);
    initialiserSites = new InitialiserSites(reach);
    memos = new Memos(reach, callees, tasks, uses);
    memoSites = new MemoSites(reach);
    keyClasses = memos.all.isEmpty() ? new KeyClasses() : new KeyClasses(reach, tasks);
    scratchSites = new ScratchSites(reach);
    scratchParts = new ScratchParts(reach, callees, tasks, memos, scratchSites);
    uses.values().forEach(of -> addSlots(of, doubted.contains(of.field.id())));
    memos.all.forEach(this::addTable);
  }

  /** The field's first slot. */
  @Nullable Slot slotOf(String fieldId) {
    return slotsOf(fieldId).stream().findFirst().orElse(null);
  }

  List<Slot> slotsOf(String fieldId) {
    return byId.getOrDefault(fieldId, List.of());
  }

  /**
   * Whether tasks are known to change it. In a library that is mostly a path which never runs, so
   * there a field that must be put back is left to the checks at run time.
   */
  boolean isChangedByTasks(Slot slot) {
    return slot.isAssigned()
        || (slot.isWritten()
            && (slot.discipline() != Discipline.RESTORE
                || reach.classes.isAuthors(slot.field().owner().name)));
  }

  /** One of the modes of {@link Statics}, for an instruction that reads a field with a slot. */
  int readMode(Site read) {
    return readModes.getOrDefault(read, Statics.READS);
  }

  /**
   * Whether the field is as good as a local of the root's constructor, or of its {@code run}. The
   * root is encoded between the two, so they must not meet in one object.
   */
  boolean isRootsOwn(JobClass.Field field) {
    return isOnlyTheRoots(field) && !(isUsedIn("run", field) && mayRootHoldAStatic());
  }

  /** Of the fields that only the root uses. What the others hold keeps its identity anyway. */
  private boolean mayRootHoldAStatic() {
    if (rootMayHoldAStatic == null) {
      rootMayHoldAStatic =
          reach.main().instanceFields().stream().anyMatch(it -> !it.type().isPrimitive())
              && uses.keySet().stream()
                  .anyMatch(it ->
                      !it.type().isPrimitive() && isOnlyTheRoots(it) && isUsedIn("<init>", it));
    }
    return rootMayHoldAStatic;
  }

  private boolean isUsedIn(String method, JobClass.Field field) {
    return tasks.accessesOf(field).stream().anyMatch(site -> site.method().name.equals(method));
  }

  private boolean isOnlyTheRoots(JobClass.Field field) {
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

  private void addTable(JobClass.Field field, List<Memo> found) {
    List<JobClass.Field> filled =
        Stream.concat(
                Stream.of(field),
                memos.companions.keySet().stream()
                    .filter(f -> field.equals(memos.companions.get(f))))
            .toList();
    boolean hasKey = found.getFirst().hasKey();
    boolean setsOthers = filled.size() > 1 && !hasKey;
    List<Site> peeks =
        uses.containsKey(field) || memos.depthOf(field) > 0
            ? List.of()
            : Objects.requireNonNull(memos.usesOf(field)).all.stream()
                .filter(use -> use.kind() == Kind.GET)
                .map(Use::site)
                .filter(read -> found.stream().noneMatch(memo -> memo.hides(read)))
                .toList();
    peeks.forEach(read -> memoSites.addPeek(tables.size(), read));
    List<Use> writes =
        (hasKey ? filled : List.of(field))
            .stream()
                .flatMap(each -> Objects.requireNonNull(memos.usesOf(each)).writes().stream())
                .filter(
                    use -> use.direct() && (use.kind() == Kind.ASSIGN || memos.depthOf(field) > 0))
                .filter(use ->
                    setsOthers
                        || !peeks.isEmpty()
                        || MemoSites.storesObject(use, reach.classes, comparands))
                .toList();
    boolean isOfObjects = !field.isStatic() && !reach.classes.isEnum(field.owner());
    for (Memo memo : found) {
      memoSites.add(tables.size(), isOfObjects, memo, writes);
      memoSites.emptiesATable |= memo.hasKey() && memos.isEverEmptied(field);
    }
    if (found.getFirst().grows() && !isOfObjects) {
      memoSites.addGrowingList(Objects.requireNonNull(memos.usesOf(field)));
    }
    memoSites.addOpenEntries(tables.size(), found, Objects.requireNonNull(memos.usesOf(field)));
    List<Integer> variables =
        filled.stream()
            .filter(_ -> setsOthers)
            .flatMap(each -> slotsOf(each.id()).stream().map(Slot::index))
            .toList();
    Map<String, String> looseKeys = new HashMap<>();
    if (!keyClasses.ownEquals.isEmpty()) {
      looseKeys.putAll(keyClasses.looseFor(found.getFirst().reached.ofCallbacks()));
      looseKeys.putAll(keyClasses.looseFor(found.getFirst().reached));
    }
    tables.add(
        new Memos.Table(
            field.id(), found.getFirst().store.site().place(), variables, isOfObjects, looseKeys));
  }

  private void addSlots(FieldUses of, boolean isDoubted) {
    JobClass.Field field = of.field;
    boolean assigned = !field.is(AccessFlag.FINAL) && of.has(Kind.ASSIGN);
    List<Use> writes = memos.writesOf(of);
    boolean written = writes.stream().anyMatch(use -> use.kind() != Kind.ASSIGN);
    if (!assigned
        && !written
        && !isDoubted
        && !StaticTypes.mayBeMutable(field.type(), reach.classes)) {
      return;
    }
    boolean isCache = KnownCaches.includes(field, tasks);
    Discipline discipline =
        writes.isEmpty() || isCache ? Discipline.RESTORE : choose(of, isDoubted);
    if (discipline == Discipline.RESTORE && written && !assigned && !isCache) {
      scratchParts.add(of);
    }
    String place =
        Stream.concat(writes.stream().map(Use::site), tasks.accessesOf(field).stream())
            .findFirst()
            .map(Site::place)
            .orElse("a task");
    List<Slot> own = new ArrayList<>();
    for (int i = 0; i < (field.isStatic() ? 1 : Math.max(1, constantsOf(field.owner()))); i++) {
      own.add(
          new Slot(
              slots.size() + i,
              field,
              discipline,
              place,
              assigned,
              written,
              writes.stream().map(Use::site).anyMatch(tasks::isInConstruction),
              of.dimensions,
              discipline == Discipline.COMPANION
                  ? List.copyOf(memos.all.keySet()).indexOf(memos.companions.get(field))
                  : -1,
              isCache));
    }
    slots.addAll(own);
    if (byId.put(field.id(), own) != null) {
      throw new IllegalArgumentException(field.id() + " is declared twice");
    }
  }

  /** A constant with a body has a class of its own. */
  private long constantsOf(JobClass type) {
    return reach.classes.ancestry(type).own().stream()
        .flatMap(each -> each.fields.values().stream())
        .filter(field -> field.is(AccessFlag.ENUM))
        .count();
  }

  private Discipline choose(FieldUses of, boolean isDoubted) {
    List<Memo> found = memos.all.get(of.field);
    List<Memo> filling = memos.all.get(memos.companions.get(of.field));
    List<Site> reads = tasks.accessesOf(of.field);
    if (found != null && found.getFirst().fillsOnce) {
      reads.stream()
          .filter(found.getFirst()::testsWith)
          .forEach(read -> readModes.put(read, Statics.TESTS));
      return Discipline.COMPANION;
    } else if (found != null && of.has(Kind.ASSIGN)) {
      reads.stream()
          .filter(read -> found.stream().anyMatch(memo -> memo.hides(read)))
          .forEach(read -> readModes.put(read, Statics.TESTS));
      return Discipline.LAZY;
    } else if (found != null || (filling != null && filling.getFirst().hasKey())) {
      return Discipline.MEMO;
    } else if (filling != null) {
      return Discipline.COMPANION;
    } else if (of.isNeverRead() && !isDoubted) {
      return Discipline.FREE;
    } else if (of.all.getFirst().kind() == Kind.ASSIGN) {
      return Discipline.ASSIGN_FIRST;
    } else if (of.all.getFirst().resets()) {
      List<Site> resetting = scratchSites.addResetsOf(of, tasks);
      resetting.forEach(read -> readModes.put(read, Statics.RESETS));
      if (!resetting.isEmpty()) {
        scratchParts.addWhatResetLeaves(of);
        return Discipline.RESET_FIRST;
      }
    }
    if (!of.isBuffer() || (!isDoubted && seemsPutBack(of))) {
      return Discipline.RESTORE;
    }
    of.all.stream().filter(Use::direct).forEach(scratchSites::addElementUse);
    return Discipline.WRITE_FIRST;
  }

  private boolean seemsPutBack(FieldUses of) {
    Instruction value = of.valueThatUndoes().orElse(null);
    if (value instanceof ConstantInstruction constant) {
      blanks.put(of.field, constant.constantValue());
    }
    return value instanceof ConstantInstruction
        || (value != null && value.opcode() == Opcode.GETSTATIC);
  }

  /**
   * The constant with which tasks seem to put an array's elements back, if the guess rests on one.
   */
  @Nullable ConstantDesc blankOf(JobClass.Field field) {
    return blanks.get(field);
  }
}
