package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.DataFlow.Operand;
import quarry.runtime.sandbox.FieldUses.Use;
import quarry.runtime.sandbox.StaticPlan.Discipline;

/**
 * Finds scratch space within what a static field holds: the fields of a graph's nodes, or a list's
 * buckets. Every way to such a part gets a check by {@link UnsetParts}, and the rest must stay as
 * it is. {@link PartSurvey} leaves out a part to which there is another way.
 */
final class ScratchParts {
  /**
   * A field of objects that tasks set first.
   *
   * @param number its place among such fields
   * @param dimensions how many levels of its array count as the field's own
   * @param precedesRoot whether the root's constructor may use it
   */
  record Part(
      JobClass.Field field,
      int number,
      Discipline discipline,
      int dimensions,
      boolean precedesRoot) {}

  /** The value of a field, or what leads from there to its elements. */
  private enum Level {
    TABLE,
    ITERATOR
  }

  /** A lambda's method calls a bridge, which calls its body. */
  private static final int FUNCTION_DEPTH = 3;

  private final Reach reach;
  private final Callees callees;
  private final CodeWalk tasks;
  private final Memos memos;
  private final ScratchSites sites;
  private final Map<JobClass.Field, Part> parts = new HashMap<>();
  private final Map<JobClass.Field, List<Part>> byHolder = new HashMap<>();
  private final Set<JobClass.Field> bucketed = new HashSet<>();

  ScratchParts(Reach reach, Callees callees, CodeWalk tasks, Memos memos, ScratchSites sites) {
    this.reach = reach;
    this.callees = callees;
    this.tasks = tasks;
    this.memos = memos;
    this.sites = sites;
  }

  /** The scratch fields of the objects that this shared field leads to. */
  List<Part> within(JobClass.Field shared) {
    return byHolder.getOrDefault(shared, List.of());
  }

  /** Whether its elements are scratch space, each of which a task clears or fills first. */
  boolean hasBuckets(JobClass.Field shared) {
    return bucketed.contains(shared);
  }

  /** Whether its author made it so. The sandbox's own copying makes every class look it. */
  boolean isCloneable(Class<?> type) {
    JobClass model = reach.classes.find(type.getName().replace('.', '/'));
    return model == null || reach.classes.ancestry(model).platform().contains(Cloneable.class);
  }

  /** Takes in a field whose contents would otherwise all have to be put back. */
  void add(FieldUses shared) {
    Map<JobClass.Field, Site> firstUses = new LinkedHashMap<>();
    for (Use use : shared.all) {
      if (use.operand() == 0
          && use.site().instruction() instanceof FieldInstruction access
          && reach.checker.check(access) instanceof Checker.OwnField(JobClass.Field field)
          && mayBeScratch(field)) {
        firstUses.putIfAbsent(field, use.site());
      }
    }
    firstUses.forEach((field, first) -> {
      Part part =
          reach.isWrittenAfterConstruction(field.id())
              ? assignedFirst(field, first)
              : heldIn(field, shared);
      if (part != null) {
        byHolder.computeIfAbsent(shared.field, _ -> new ArrayList<>()).add(part);
      }
    });
    addBuckets(shared);
  }

  /**
   * Takes in a library's object that tasks reset. A number that the {@link Reset} leaves does no
   * harm if the object's methods assign to it before they read it.
   */
  void addWhatResetLeaves(FieldUses shared) {
    var walk = new CodeWalk(reach, callees, CodeWalk.Scope.CALLS);
    walk.visit(shared.all.getFirst().site(), true);
    Set<JobClass.Field> ofReset = Set.copyOf(walk.accesses.keySet());
    shared.all.stream()
        .filter(use -> use.direct() && use.operand() == 0 && !use.called().isEmpty())
        .forEach(use -> walk.visit(use.site(), false));
    JobClass type = reach.classes.find(Platform.internalName(shared.field.type()));
    for (JobClass own : type == null ? List.<JobClass>of() : reach.classes.ancestry(type).own()) {
      for (JobClass.Field field : own.instanceFields()) {
        List<Site> uses = walk.accessesOf(field);
        if (field.type().isPrimitive()
            && !ofReset.contains(field)
            && !uses.isEmpty()
            && uses.getFirst().instruction().opcode() == Opcode.PUTFIELD
            && !isInConstructor(uses.getFirst())
            && mayBeScratch(field)) {
          byHolder
              .computeIfAbsent(shared.field, _ -> new ArrayList<>())
              .add(partOf(field, Discipline.ASSIGN_FIRST, 0));
        }
      }
    }
  }

  /** The JDK and the codec read a record's fields unseen. A memo's hit would skip a use. */
  private boolean mayBeScratch(JobClass.Field field) {
    return !field.isStatic()
        && !field.owner().isRecord()
        && !reach.classes.isEnum(field.owner())
        && !memos.isMemo(field)
        && memos.all.values().stream()
            .flatMap(Collection::stream)
            .noneMatch(memo -> memo.reached.accesses.containsKey(field));
  }

  private @Nullable Part assignedFirst(JobClass.Field field, Site first) {
    List<Site> writes = accesses(field, Opcode.PUTFIELD).filter(s -> !isInConstructor(s)).toList();
    List<Site> reads = accesses(field, Opcode.GETFIELD).toList();
    if (!writes.contains(first)
        || new Undoing(tasks, writes, reads).valueThatUndoes(first).isPresent()) {
      return null;
    }
    return partOf(field, Discipline.ASSIGN_FIRST, 0);
  }

  /** For a field that always holds the same collection or array. */
  private @Nullable Part heldIn(JobClass.Field field, FieldUses shared) {
    var of = new FieldUses(field, reach, callees, tasks);
    if (of.all.isEmpty()
        || shared.writes().stream().noneMatch(use -> use.site().equals(of.all.getFirst().site()))) {
      return null;
    } else if (parts.containsKey(field)) {
      return parts.get(field);
    } else if (of.all.getFirst().resets() && !sites.addResetsOf(of, tasks).isEmpty()) {
      return partOf(field, Discipline.RESET_FIRST, 0);
    } else if (of.isBuffer()
        && of.valueThatUndoes().isEmpty()
        && accesses(field, Opcode.GETFIELD).noneMatch(ScratchParts::isInConstructor)) {
      of.all.stream().filter(Use::direct).forEach(sites::addElementUse);
      return partOf(field, Discipline.WRITE_FIRST, of.dimensions);
    }
    return null;
  }

  private Part partOf(JobClass.Field field, Discipline discipline, int dimensions) {
    boolean precedesRoot = tasks.accessesOf(field).stream().anyMatch(tasks::isInConstruction);
    parts.putIfAbsent(field, new Part(field, parts.size(), discipline, dimensions, precedesRoot));
    sites.addPart(parts.get(field));
    return parts.get(field);
  }

  private Stream<Site> accesses(JobClass.Field field, Opcode opcode) {
    return tasks.accessesOf(field).stream().filter(site -> site.instruction().opcode() == opcode);
  }

  private static boolean isInConstructor(Site site) {
    return site.method().name.equals("<init>");
  }

  private void addBuckets(FieldUses of) {
    List<Use> writes = of.writes();
    if (writes.isEmpty()
        || writes.stream().anyMatch(Use::direct)
        || !writes.getFirst().overwrites()) {
      return;
    }
    bucketed.add(of.field);
    sites.addTable(of.field);
    for (Site read : tasks.accessesOf(of.field)) {
      List<Site> elements = new ArrayList<>();
      if (onlyPicks(read, Level.TABLE, of, elements)) {
        sites.addUnchecked(read);
        elements.stream()
            .filter(element -> !sites.addResetOf(element.method(), element.at(), of))
            .forEach(sites::addChecked);
      }
    }
  }

  /**
   * Whether the value goes nowhere but to instructions that give single elements, which it adds.
   */
  private boolean onlyPicks(Site value, Level level, FieldUses of, List<Site> elements) {
    for (Operand user : value.method().values().usersOf(value.at())) {
      var site = new Site(value.method(), user.at());
      boolean picks =
          user.index() == 0
              && user.at() > value.at()
              && switch (level + " " + nameOf(site.instruction())) {
                case "TABLE ARRAYLENGTH", "TABLE size0", "TABLE isEmpty0", "ITERATOR hasNext0" ->
                    true;
                case "TABLE AALOAD", "TABLE get1", "ITERATOR next0" -> elements.add(site);
                case "TABLE values0" -> onlyPicks(site, Level.TABLE, of, elements);
                case "TABLE iterator0" -> onlyPicks(site, Level.ITERATOR, of, elements);
                case "TABLE forEach1" -> resetsItsArgument(FieldUses.functionOf(site, callees), of);
                default -> false;
              };
      if (!picks) {
        return false;
      }
    }
    return true;
  }

  private String nameOf(Instruction instruction) {
    return instruction instanceof InvokeInstruction call
            && call.opcode() != Opcode.INVOKESTATIC
            && reach.checker.check(call) instanceof Checker.Call
        ? call.name().stringValue() + call.typeSymbol().parameterCount()
        : instruction.opcode().name();
  }

  private boolean resetsItsArgument(JobClass.@Nullable Method function, FieldUses of) {
    if (function == null || function.operandCount() != 2) {
      return false;
    }
    JobClass.Method method = function;
    int origin = DataFlow.parameter(1);
    for (int depth = 0; depth < FUNCTION_DEPTH; depth++) {
      List<Operand> users = method.values().usersOf(origin);
      if (sites.addResetOf(method, origin, of)) {
        return true;
      }
      if (users.size() != 1
          || !(reach.checker.check(method.values().instruction(users.getFirst().at()))
              instanceof Checker.OwnCall(JobClass.Method callee))
          || callee.isVirtual()
          || callee.code().isEmpty()) {
        return false;
      }
      method = callee;
      origin = DataFlow.parameter(callee.slotOfOperand(users.getFirst().index()));
    }
    return false;
  }
}
