package quarry.runtime.sandbox;

import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.FieldUses.Kind;
import quarry.runtime.sandbox.FieldUses.Use;

/**
 * Finds the fields whose every use fits a {@link Memo}: static ones, and those of objects that a
 * static field may hold. What reading the code cannot show, {@link Misses} checks as a task runs.
 */
final class Memos {
  /**
   * One such field, for messages.
   *
   * @param variables the slots that its miss sets, if it sets more than the field itself
   * @param isOfObjects whether only some objects with that field outlast a task
   * @param looseKeys see {@link KeyClasses#looseFor}
   */
  record Table(
      String id,
      String place,
      List<Integer> variables,
      boolean isOfObjects,
      Map<String, String> looseKeys) {}

  /** By field, in the order of the tables' numbers. */
  final Map<JobClass.Field, List<Memo>> all = new LinkedHashMap<>();

  /**
   * For each field that is filled only along with a memo, that memo's field, which may be itself.
   */
  final Map<JobClass.Field, JobClass.Field> companions = new LinkedHashMap<>();

  private final Reach reach;
  private final Callees callees;
  private final CodeWalk tasks;
  private final Map<JobClass.Field, FieldUses> uses;

  /** A library's fields that only ever let go of what they hold. */
  private final Set<JobClass.Field> released = new HashSet<>();

  private final Map<JobClass.Field, FieldUses> ofObjects = new HashMap<>();

  /** {@code shared} has the uses of each static field, and of each field of an enum. */
  Memos(Reach reach, Callees callees, CodeWalk tasks, Map<JobClass.Field, FieldUses> shared) {
    this.reach = reach;
    this.callees = callees;
    this.tasks = tasks;
    uses = shared;
    shared.values().stream()
        .filter(of -> !of.isNeverRead() && !KnownCaches.includes(of.field, tasks))
        .forEach(this::find);
    for (JobClass type : lastingClasses()) {
      type.instanceFields().stream()
          .filter(f -> !shared.containsKey(f))
          .forEach(this::findInObject);
    }
    // One memo may call another, and falls with it.
    for (int before = -1; before != all.size(); ) {
      before = all.size();
      List.copyOf(all.keySet()).stream().filter(field -> !standsAlone(field)).forEach(all::remove);
    }
    all.forEach(this::markCompanions);
    all.forEach((field, found) -> {
      if (found.getFirst().fillsOnce) {
        companions.put(field, field);
      }
    });
  }

  /** Whether a change to the field itself is none that shows. */
  boolean isMemo(JobClass.Field field) {
    return all.containsKey(field) || released.contains(field);
  }

  /** Whether the field's table is none if it is a sorted map. */
  boolean sortsCoarsely(String fieldId) {
    return all.entrySet().stream()
        .filter(table -> table.getKey().id().equals(fieldId))
        .anyMatch(table -> table.getValue().stream().anyMatch(memo -> memo.sortsCoarsely));
  }

  /** Whether tasks clear the memo's table, or let go of it. */
  boolean isEverEmptied(JobClass.Field field) {
    return Objects.requireNonNull(usesOf(field)).all.stream().anyMatch(Memos::forgets);
  }

  /** How many tables lie between a memo's field and its values: 0 for a variable. */
  int depthOf(JobClass.Field field) {
    FieldUses of = usesOf(field);
    return of == null || of.has(Kind.ASSIGN) ? 0 : Math.max(1, of.dimensions);
  }

  /** The known writes, but for those by which an object fills a memo of its own. */
  List<Use> writesOf(FieldUses of) {
    return of.writes().stream()
        .filter(use ->
            all.entrySet().stream()
                .filter(memo -> !memo.getKey().equals(of.field) && !uses.containsKey(memo.getKey()))
                .flatMap(memo -> memo.getValue().stream())
                .noneMatch(memo -> memo.store.site().equals(use.site())))
        .toList();
  }

  @Nullable FieldUses usesOf(JobClass.Field field) {
    return uses.getOrDefault(field, ofObjects.get(field));
  }

  /**
   * The classes of the objects that initialisers or static memos may make, with their supertypes.
   */
  private List<JobClass> lastingClasses() {
    if (uses.keySet().stream().noneMatch(f -> StaticTypes.mayBeMutable(f.type(), reach.classes))) {
      return List.of();
    }
    var walk = new CodeWalk(reach, callees, CodeWalk.Scope.ALL);
    for (JobClass type : reach.present()) {
      JobClass.Method initialiser = type.methods.get("<clinit>()V");
      if (initialiser != null) {
        walk.enter(initialiser, false);
      }
    }
    all.values().forEach(found -> found.forEach(memo -> memo.visitMiss(walk)));
    return reach.present().stream().filter(walk.touched::containsKey).toList();
  }

  private void findInObject(JobClass.Field field) {
    ClassDesc type = field.type();
    if (!reach.isWrittenAfterConstruction(field.id())
        && !type.isArray()
        && !StaticTypes.mayBeMutable(type, reach.classes)) {
      return;
    }
    var of = new FieldUses(field, reach, callees, tasks);
    ofObjects.put(field, of);
    if (!isAuthors(field) && of.has(Kind.ASSIGN)) {
      // A library hands out views that could write, and lets go of what it no longer needs.
      of.all.removeIf(use -> use.kind() != Kind.GET && use.kind() != Kind.ASSIGN);
      if (of.writes().stream().allMatch(Memos::forgets) && !type.isPrimitive()) {
        released.add(field);
        return;
      }
    }
    find(of);
    // A key's checks cannot tell a static object from a task's own, and would fail that too.
    if (uses.keySet().stream().noneMatch(held -> held.type().equals(field.owner().type()))
        && all.getOrDefault(field, List.of()).stream().anyMatch(m -> !m.key.checks.isEmpty())) {
      all.remove(field);
    }
  }

  private void find(FieldUses of) {
    List<Use> asRead = List.copyOf(of.all);
    if (of.field.isStatic() && MemoRows.flatten(of.all, reach)) {
      findAsItIs(of);
      if (all.containsKey(of.field)) {
        return;
      }
      of.all.clear();
      of.all.addAll(asRead);
    }
    findAsItIs(of);
  }

  private void findAsItIs(FieldUses of) {
    boolean isVariable = of.has(Kind.ASSIGN);
    // Only companions need the walk of a library, which is long. Misses sees the rest.
    boolean isLibrarys = !isAuthors(of.field) && uses.containsKey(of.field);
    CodeWalk.Scope scope = isLibrarys ? CodeWalk.Scope.ALL : CodeWalk.Scope.UNTRUSTED;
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
                store, lookups, of.field, reach, tasks, () -> new CodeWalk(reach, callees, scope));
        if (memo != null) {
          found.add(memo);
        }
      }
    }
    if (!found.isEmpty()
        && found.stream().allMatch(found.getFirst()::worksLike)
        && of.all.stream().allMatch(use -> fits(use, found, isVariable))) {
      all.put(of.field, found);
    }
  }

  private static boolean remembers(Use write) {
    return switch (write.kind()) {
      case ASSIGN, FILL -> true;
      case STORE -> write.site().instruction().opcode() != Opcode.INVOKESTATIC;
      default -> write.called().equals("add") && write.operands() == 2;
    };
  }

  private boolean fits(Use use, List<Memo> memos, boolean isVariable) {
    Site site = use.site();
    if (memos.getFirst().fillsOnce) {
      return !use.kind().writes() || memos.getFirst().isInMiss(site);
    } else if (!use.kind().writes() && (isVariable || !use.direct())) {
      return true;
    } else if (use.direct() && (forgets(use) || decidesToClear(use))) {
      return true;
    }
    return memos.stream()
        .anyMatch(memo ->
            (isVariable || !use.direct())
                ? memo.isInMiss(site) || (isVariable && memo.reached.covers(site.method()))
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
    Site site = use.site();
    return memo.hasKeyOf(site)
        && (use.kind() == Kind.LOOKUP ? memo.hides(site) : remembers(use) && memo.isInMiss(site));
  }

  /** Outside the loop that lengthens it, the list's size shows what other tasks asked for. */
  private boolean fitsGrowing(Use use, Memo memo) {
    Site site = use.site();
    if (site.method() != memo.method) {
      return use.called().matches("get(First|Last)?|size|contains|iterator")
          && runsOnlyInMiss(site.method(), memo, new HashSet<>())
          && !runsInAnotherInitialiser(site.method(), memo, new HashSet<>());
    }
    DataFlow values = site.method().values();
    return memo.isInMiss(site)
        || use.kind() == Kind.LOOKUP
        || site.at() == memo.length
        || (use.called().equals("size")
            && values.usersOf(site.at()).stream()
                .allMatch(user ->
                    values.instruction(user.at()) instanceof BranchInstruction
                        && memo.decidesOnMiss(user.at())));
  }

  /** As a test for primes that only the loop of a list of primes calls. */
  private boolean runsOnlyInMiss(JobClass.Method helper, Memo memo, Set<JobClass.Method> seen) {
    return !seen.add(helper)
        || (helper != memo.method
            && helper.is(AccessFlag.STATIC)
            && !tasks.callersOf(helper).isEmpty()
            && tasks.callersOf(helper).stream()
                .allMatch(
                    call -> memo.isInMiss(call) || runsOnlyInMiss(call.method(), memo, seen)));
  }

  /** Such an initialiser would see the list as long as the tasks before it have made it. */
  private boolean runsInAnotherInitialiser(
      JobClass.Method helper, Memo memo, Set<JobClass.Method> seen) {
    if (helper.name.equals("<clinit>")) {
      return uses.values().stream()
          .noneMatch(of -> of.field.owner() == helper.owner && of.all.contains(memo.store));
    }
    return helper != memo.method
        && seen.add(helper)
        && reach.present().stream()
            .flatMap(type -> type.methods.values().stream())
            .filter(caller -> reach.isReached(caller) && calls(caller, helper))
            .anyMatch(caller -> runsInAnotherInitialiser(caller, memo, seen));
  }

  private boolean calls(JobClass.Method caller, JobClass.Method callee) {
    return caller.code().stream()
        .anyMatch(it ->
            it instanceof InvokeInstruction call
                && call.name().equalsString(callee.name)
                && callees.possible(call).contains(callee));
  }

  /** Whether a hit, which skips the work, neither misses nor hides a change to another field. */
  private boolean standsAlone(JobClass.Field field) {
    return all.getOrDefault(field, List.of()).stream()
        .flatMap(memo -> othersWritten(field, memo).stream())
        .allMatch(of -> isMemo(of.field) || of.isNeverRead() || fillerOf(of) != null);
  }

  /** The memo's field along with which it is filled. An outer memo reaches an inner one's too. */
  private JobClass.@Nullable Field fillerOf(FieldUses of) {
    return all.entrySet().stream()
        .filter(memo ->
            memo.getValue().stream()
                .allMatch(each ->
                    each.reached.accesses.containsKey(of.field)
                        && isCompanion(of, memo.getKey(), each)))
        .min(Comparator.comparingInt(memo -> memo.getValue().getFirst().reached.length()))
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  /** The shared fields that the memo uses and tasks write, and such fields of its own object. */
  private List<FieldUses> othersWritten(JobClass.Field field, Memo memo) {
    return memo.reached.accesses.keySet().stream()
        .filter(other -> !other.equals(field) && isAuthors(other) == isAuthors(field))
        .map(other ->
            other.owner() == field.owner() && isAuthors(field) ? usesOf(other) : uses.get(other))
        .filter(of -> of != null && !writesOf(of).isEmpty())
        .toList();
  }

  private boolean isCompanion(FieldUses table, JobClass.Field of, Memo memo) {
    JobClass.Field field = table.field;
    if (!uses.containsKey(field)
        || !uses.containsKey(of)
        || memo.grows()
        || (of.isStatic() ? !field.isStatic() : field.isStatic() || field.owner() != of.owner())) {
      return false;
    }
    return memo.hasKey()
        ? table.all.stream()
            .allMatch(use -> use.direct() ? fitsKeyed(use, memo) : !use.kind().writes())
        : !memo.callsOnHit()
            && table.writes().stream()
                .map(Use::site)
                .allMatch(site -> memo.isInMiss(site) || memo.reached.covers(site.method()));
  }

  private void markCompanions(JobClass.Field field, List<Memo> found) {
    for (Memo memo : found) {
      for (FieldUses of : othersWritten(field, memo)) {
        if (!isMemo(of.field) && !of.isNeverRead()) {
          companions.put(of.field, Objects.requireNonNull(fillerOf(of)));
        }
      }
    }
  }

  private boolean isAuthors(JobClass.Field field) {
    return reach.classes.isAuthors(field.owner().name);
  }
}
