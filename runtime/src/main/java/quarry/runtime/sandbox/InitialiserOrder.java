package quarry.runtime.sandbox;

import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.CodeWalk.Scope;

/**
 * Plain Java initialises a class at its first use, and a job initialises all before its first task.
 * This finds the order of first use, and refuses a job whose values may depend on a part of that
 * order that only running it would show.
 */
final class InitialiserOrder {
  private static final String INITIALISER = "<clinit>()V";
  private static final String IN_A_CYCLE =
      ", whose initialiser needs that class in turn: their values depend on which is used first;"
          + " move the fields into one class";

  private final Reach reach;
  private final Callees callees;
  private final StaticPlan plan;
  private final CodeWalk tasks;
  private final List<JobClass.Field> memoFields;

  /** What each initialiser runs: an author's of the author's code, and a library's of any. */
  private final Map<JobClass, CodeWalk> initialisers = new LinkedHashMap<>();

  private final Map<JobClass, CodeWalk> wholeWalks = new HashMap<>();

  /** An initialiser sets and uses the tasks' scratch space. */
  record ScratchUse(String className, String fieldId) {}

  /** Those that are known. If running the initialisers shows more, the load starts again. */
  final Set<ScratchUse> scratchUses;

  /** The fields that an initialiser uses which plain Java may run in the midst of a task. */
  final Set<String> lateFields = new HashSet<>();

  /** The libraries' classes that an author's would be refused for. They must be left out. */
  final Set<String> spoilt = new TreeSet<>();

  /** Those of them whose initialisers change other classes. None of their code may run. */
  final Set<String> barred = new TreeSet<>();

  InitialiserOrder(Reach reach, Callees callees, StaticPlan plan, Set<ScratchUse> scratchUses) {
    this.scratchUses = new HashSet<>(scratchUses);
    this.reach = reach;
    this.callees = callees;
    this.plan = plan;
    tasks = plan.tasks;
    memoFields = List.copyOf(plan.memos.all.keySet());
    for (JobClass type : reach.present()) {
      if (type.methods.containsKey(INITIALISER)) {
        initialisers.put(type, walkOf(type, isAuthors(type) ? Scope.AUTHORS : Scope.CALLS));
      }
    }
  }

  List<JobClass> classes() throws Refusal {
    Set<JobClass> early = startedBy(reach.main());
    for (Map.Entry<JobClass, CodeWalk> initialiser : initialisers.entrySet()) {
      JobClass type = initialiser.getKey();
      for (JobClass.Field field : initialiser.getValue().accesses.keySet()) {
        if (isAnothers(field, type)) {
          check(type, initialiser.getValue(), field, early.contains(type));
        }
      }
      if (isAuthors(type) && !early.contains(type) && mayStartOthersUnseen(type)) {
        plan.initialiserSites.addReentrant(type);
      }
    }
    for (StaticPlan.Slot slot : plan.slots) {
      initialisers.keySet().stream()
          .filter(type -> scratchUses.contains(new ScratchUse(type.name, slot.field().id())))
          .forEach(type -> addOverwrites(type, slot));
    }
    plan.hasLateReads =
        lateFields.stream()
            .flatMap(id -> plan.slotsOf(id).stream())
            .anyMatch(slot -> isAuthors(slot.field().owner()));
    Set<JobClass> order = new LinkedHashSet<>(List.of(reach.main()));
    order.addAll(tasks.touched.keySet());
    order.addAll(reach.present());
    return new ArrayList<>(order);
  }

  /** Scratch space is safe for the initialiser that sets it, but not for the task around that. */
  private void addOverwrites(JobClass type, StaticPlan.Slot slot) {
    CodeWalk.Touch use = tasks.touched.get(type);
    if (use != null
        && use.certain()
        && tasks.accessesOf(slot.field()).stream()
            .allMatch(it -> tasks.orderOf(it) > use.order())) {
      return;
    }
    for (JobClass used : reach.present()) {
      if (reach.classes.ancestry(used).own().stream()
          .filter(each -> each != reach.main())
          .anyMatch(each -> startedBy(each).contains(type))) {
        plan.initialiserSites.addOverwrite(used, slot);
      }
    }
  }

  /** By way of a stored function, or a method that the JDK calls back. */
  private boolean mayStartOthersUnseen(JobClass type) {
    CodeWalk walk = wholeWalkOf(type);
    return walk.touched.keySet().stream()
            .anyMatch(it ->
                it != type && isAuthors(it) && initialisers.containsKey(it) && !isBeforeTasks(it))
        || walk.accesses.keySet().stream()
            .anyMatch(field ->
                isAnothers(field, type) && StaticTypes.mayBeMutable(field.type(), reach.classes));
  }

  /**
   * The initialiser of the one class has read a field of the other, whose own was still running.
   */
  void checkCycle(String className, String runningName, String place) throws Refusal {
    JobClass type = Objects.requireNonNull(reach.classes.find(className));
    JobClass running = Objects.requireNonNull(reach.classes.find(runningName));
    if (isAuthors(type)
        && !(isCertain(tasks, running) && comesFirst(running, type))
        && !isOnlyStartedBy(type, running)) {
      throw new Refusal(
          place
              + ", in the initialiser of "
              + type.displayName()
              + ", uses a field of "
              + running.displayName()
              + IN_A_CYCLE);
    }
  }

  private boolean isOnlyStartedBy(JobClass type, JobClass starter) {
    return startedBy(starter).contains(type) && comesFirst(starter, type);
  }

  private boolean isAnothers(JobClass.Field field, JobClass type) {
    return (field.isStatic() || reach.classes.isEnum(field.owner()))
        && field.owner() != type
        && (field.isStatic() || !reach.classes.isSubtype(field.owner(), type));
  }

  /** The number of the field's memo if that initialiser must leave its values alone, or else -1. */
  int memoToKeep(String className, JobClass.Field field) {
    JobClass type = plan.memos.all.containsKey(field) ? reach.classes.find(className) : null;
    return type == null || !isAuthors(type) || isBeforeTasks(type) || !isAnothers(field, type)
        ? -1
        : memoFields.indexOf(field);
  }

  JobClass.Field fieldOfMemo(int table) {
    return memoFields.get(table);
  }

  boolean fillsOnce(int table) {
    return Objects.requireNonNull(plan.memos.all.get(fieldOfMemo(table))).getFirst().fillsOnce;
  }

  boolean isMain(String className) {
    return reach.main().name.equals(className);
  }

  /** Whether reading the class's fields sets off none but these initialisers, which have run. */
  boolean isReady(JobClass type, Set<String> initialised) {
    return initialised.contains(type.name)
        || (!initialisers.containsKey(type)
            && reach.classes.ancestry(type).own().stream()
                .allMatch(
                    each -> initialised.contains(each.name) || !initialisers.containsKey(each)));
  }

  /** The initialiser of that class has been seen to use the field. */
  void checkUse(String className, JobClass.Field field) throws Refusal {
    JobClass type = Objects.requireNonNull(reach.classes.find(className));
    CodeWalk known = initialisers.get(type);
    if (known != null && !known.accesses.containsKey(field) && isAnothers(field, type)) {
      checkLateUse(type, wholeWalkOf(type), field);
    }
  }

  /** The fields of other classes that the initialiser of this one may get at. */
  List<JobClass.Field> fieldsNear(String className) {
    JobClass type = Objects.requireNonNull(reach.classes.find(className));
    if (isBeforeTasks(type)) {
      return List.of();
    }
    CodeWalk walk = walkOf(type, Scope.CALLS);
    // The initialisers that it sets off may hand it what they take from other classes.
    Set<JobClass.Field> accessed = new LinkedHashSet<>(walk.accesses.keySet());
    Set<JobClass> started = startedBy(type);
    initialisers.forEach((each, its) -> {
      if (isAuthors(each) && started.contains(each) && !isBeforeTasks(each)) {
        accessed.addAll(its.accesses.keySet());
      }
    });
    Set<JobClass> near = new LinkedHashSet<>(walk.touched.keySet());
    accessed.forEach(field -> near.add(field.owner()));
    near.remove(type);
    // A function or an object may lead to its class's other fields, but an array cannot.
    return near.stream()
        .flatMap(other -> other.fields.values().stream())
        .filter(field -> field.isStatic() || reach.classes.isEnum(field.owner()))
        .filter(field -> !plan.memos.isMemo(field))
        .filter(field -> !field.type().isArray() || accessed.contains(field))
        .toList();
  }

  /** The initialiser of that class has been seen to change what the field holds. */
  void checkChange(String className, JobClass.Field field) throws Refusal {
    JobClass type = Objects.requireNonNull(reach.classes.find(className));
    CodeWalk walk = walkOf(type, Scope.CALLS);
    Site first = firstUse(type, walk, field);
    StaticPlan.Slot slot = plan.slotOf(field.id());
    if (!isSharedScratch(type, walk.accessesOf(field).isEmpty() ? wholeWalkOf(type) : walk, field)
        && !(slot != null && slot.isKnownCache())) {
      checkChange(type, first, field);
    }
  }

  private static Site firstUse(JobClass type, CodeWalk walk, JobClass.Field field) {
    JobClass.Method initialiser = Objects.requireNonNull(type.methods.get(INITIALISER));
    return walk.accessesOf(field).stream()
        .findFirst()
        .orElseGet(() -> new Site(initialiser, initialiser.values().flow.first()));
  }

  /** False if the field is a memo or a cache, whose contents never show. */
  private boolean checkLateUse(JobClass type, CodeWalk walk, JobClass.Field field) throws Refusal {
    StaticPlan.Slot slot = plan.slotOf(field.id());
    boolean isLate = isLate(type, walk, field);
    if (isLate) {
      lateFields.add(field.id());
    }
    if (slot != null
        && (slot.isKnownCache()
            || (slot.discipline().isRemembered()
                && tasks.accessesOf(field).containsAll(walk.accessesOf(field))))) {
      return false;
    }
    if (slot != null && plan.isChangedByTasks(slot) && isLate) {
      refuse(
          type,
          firstUse(type, walk, field),
          "uses "
              + field.id()
              + ", which "
              + slot.changedAt()
              + " changes: a job runs its initialisers before its tasks; pass the value as an argument instead");
    }
    return true;
  }

  private boolean isLate(JobClass type, CodeWalk walk, JobClass.Field field) {
    return !isBeforeTasks(type) && !isSharedScratch(type, walk, field);
  }

  /** Notes the use if it is one, so that tasks get the checks for it. */
  private boolean isSharedScratch(JobClass type, CodeWalk walk, JobClass.Field field) {
    StaticPlan.Slot slot = plan.slotOf(field.id());
    if (slot == null || !setsFirst(slot, new FieldUses(field, reach, callees, walk))) {
      return false;
    }
    if (slot.discipline() != StaticPlan.Discipline.FREE) {
      scratchUses.add(new ScratchUse(type.name, field.id()));
    }
    return true;
  }

  /** Libraries have many cycles, which are harmless unless they come back to a field. */
  private boolean mayShowACycle(JobClass type, JobClass other) {
    return (isAuthors(type) && isAuthors(other))
        || startedBy(other).stream()
            .filter(each -> each != type && initialisers.containsKey(each))
            .map(initialisers::get)
            .flatMap(walk -> walk.accesses.keySet().stream())
            .anyMatch(field -> field.isStatic() && field.owner() == type);
  }

  private void check(JobClass type, CodeWalk walk, JobClass.Field field, boolean early)
      throws Refusal {
    if (!checkLateUse(type, walk, field)) {
      return;
    }
    JobClass other = field.owner();
    List<Site> sites = walk.accessesOf(field);
    if (!early
        && field.isStatic()
        && mayShowACycle(type, other)
        && startedBy(other).contains(type)
        && !comesFirst(type, other)
        && !comesFirst(other, type)) {
      refuse(type, sites.getFirst(), "uses " + field.id() + IN_A_CYCLE);
    }
    if (isAuthors(other)
        && field.isStatic()
        && isLate(type, walk, field)
        && !new FieldUses(field, reach, callees, walk).writes().isEmpty()) {
      checkChange(type, sites.getFirst(), field);
    }
  }

  private void checkChange(JobClass type, Site site, JobClass.Field field) throws Refusal {
    JobClass other = field.owner();
    if (!comesFirst(type, other)
        && !isCertain(initialisers.get(other), type)
        && !isChangedInOrder(field, type)) {
      barred.add(type.name);
      refuse(
          type,
          site,
          "changes "
              + field.id()
              + ": its value depends on when that class is first used;"
              + " make the change in the initialiser of "
              + other.displayName());
    }
  }

  private void refuse(JobClass type, Site site, String why) throws Refusal {
    if (isAuthors(type)) {
      throw new Refusal(
          site.place() + ", in the initialiser of " + type.displayName() + ", " + why);
    }
    spoilt.add(type.name);
    leaveOut(type.name);
  }

  /** That initialiser will not run. If it might change another class, its own class is barred. */
  void leaveOut(String className) {
    JobClass type = Objects.requireNonNull(reach.classes.find(className));
    if (initialisers.containsKey(type)
        && startedBy(type).stream()
            .filter(initialisers::containsKey)
            .anyMatch(started -> mayChangeAnother(started, started == type))) {
      barred.add(className);
    }
  }

  /** {@code inDoubt} includes each use that is not known only to read. */
  private boolean mayChangeAnother(JobClass type, boolean inDoubt) {
    CodeWalk walk = walkOf(type, Scope.CALLS);
    return walk.meetsBarred
        || walk.accesses.keySet().stream()
            .filter(field -> isAnothers(field, type) && !plan.memos.isMemo(field))
            .filter(field -> field.isStatic() || reach.isWrittenAfterConstruction(field.id()))
            .flatMap(field -> new FieldUses(field, reach, callees, walk).all.stream())
            .anyMatch(use ->
                use.kind().writes()
                    || (inDoubt
                        && use.site().instruction() instanceof InvokeInstruction call
                        && use.kind() != FieldUses.Kind.LOOKUP
                        && !(use.operand() == 0 && isOnAFixedObject(call))
                        && !Writes.onlyReads(call.name().stringValue())));
  }

  /** Whether its receiver is of a class of the job's that has nothing which could change. */
  private boolean isOnAFixedObject(InvokeInstruction call) {
    JobClass owner = reach.classes.find(call.owner().asInternalName());
    return owner != null
        && call.opcode() != Opcode.INVOKESTATIC
        && reach.checker.check(call) instanceof Checker.OwnCall
        && reach.present().stream()
            .filter(type -> reach.classes.isSubtype(type, owner))
            .map(reach.classes::ancestry)
            .allMatch(ancestry ->
                ancestry.platformSuperclass() == Object.class
                    && ancestry.own().stream().allMatch(type -> type.instanceFields().isEmpty()));
  }

  private boolean isBeforeTasks(JobClass type) {
    return type == reach.main() || isCertain(initialisers.get(reach.main()), type);
  }

  private boolean isAuthors(JobClass type) {
    return reach.classes.isAuthors(type.name);
  }

  private CodeWalk wholeWalkOf(JobClass type) {
    return wholeWalks.computeIfAbsent(type, _ -> walkOf(type, Scope.ALL));
  }

  private CodeWalk walkOf(JobClass type, Scope scope) {
    var walk = new CodeWalk(reach, callees, scope);
    walk.enter(Objects.requireNonNull(type.methods.get(INITIALISER)), true);
    return walk;
  }

  /** Scratch space, or a field that is never read, which an initialiser uses as tasks do. */
  private static boolean setsFirst(StaticPlan.Slot slot, FieldUses uses) {
    if (uses.all.isEmpty()) {
      return false;
    }
    FieldUses.Kind first = uses.all.getFirst().kind();
    return switch (slot.discipline()) {
      case FREE -> uses.isNeverRead();
      case ASSIGN_FIRST -> first == FieldUses.Kind.ASSIGN;
      case RESET_FIRST, WRITE_FIRST ->
          first == FieldUses.Kind.RESET || first == FieldUses.Kind.STORE;
      default -> false;
    };
  }

  /** Whether plain Java begins to initialise {@code first} before {@code second}, in every run. */
  private boolean comesFirst(JobClass first, JobClass second) {
    CodeWalk.Touch use = tasks.touched.get(first);
    CodeWalk.Touch later = tasks.touched.get(second);
    if (use != null && use.certain()) {
      return tasks.touched.entrySet().stream()
          .noneMatch(
              e -> e.getValue().order() < use.order() && startedBy(e.getKey()).contains(second));
    }
    // Otherwise only its own code may lead to the other class.
    return (later == null || isUsedOnlyBy(second, first))
        && initialisers.entrySet().stream()
            .noneMatch(e ->
                e.getKey() != first
                    && e.getKey() != second
                    && e.getValue().touched.containsKey(second));
  }

  /**
   * Whether the initialisers that use the field run in a known order, this one before any task
   * does.
   */
  private boolean isChangedInOrder(JobClass.Field field, JobClass writer) {
    CodeWalk.Touch use = tasks.touched.get(writer);
    return use != null
        && tasks.accessesOf(field).stream().allMatch(site -> tasks.orderOf(site) > use.order())
        && initialisers.entrySet().stream()
            .filter(e ->
                e.getKey() != field.owner()
                    && (e.getKey() == writer || e.getValue().accesses.containsKey(field)))
            .allMatch(e -> isCertain(tasks, e.getKey()));
  }

  private boolean isUsedOnlyBy(JobClass type, JobClass user) {
    List<Site> sites = new ArrayList<>();
    type.fields.values().stream()
        .filter(JobClass.Field::isStatic)
        .forEach(f -> sites.addAll(tasks.accessesOf(f)));
    type.methods.values().forEach(method -> sites.addAll(tasks.callersOf(method)));
    return sites.stream()
        .allMatch(site -> site.method().owner == user || site.method().owner == type);
  }

  private static boolean isCertain(@Nullable CodeWalk walk, JobClass type) {
    CodeWalk.Touch touch = walk == null ? null : walk.touched.get(type);
    return touch != null && touch.certain();
  }

  /** The class, and all whose initialisers its own may set off. */
  private Set<JobClass> startedBy(JobClass type) {
    Set<JobClass> started = new HashSet<>(List.of(type));
    var open = new ArrayDeque<>(started);
    while (!open.isEmpty()) {
      CodeWalk walk = initialisers.get(open.pop());
      if (walk != null) {
        walk.touched.keySet().stream().filter(started::add).forEach(open::add);
      }
    }
    return started;
  }
}
