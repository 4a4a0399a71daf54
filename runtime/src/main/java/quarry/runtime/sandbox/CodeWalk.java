package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a job's code from top to bottom and into each call, as a person would. That gives the code
 * that may run, and the likely order. It never enters an initialiser unasked.
 */
final class CodeWalk {
  /** How far a walk goes. */
  enum Scope {
    /** Into the author's methods, and into lambdas that go straight to the JDK. */
    AUTHORS,
    /** Also into the libraries that are not among the {@link TrustedLibraries}. */
    UNTRUSTED,
    /** Into all libraries. */
    CALLS,
    /** Also into all that the JDK or the engine may later call on a new object. */
    ALL
  }

  /**
   * A use that makes the JVM initialise a class. It is {@code certain} if no branch or throw skips
   * it.
   */
  record Touch(Site site, int order, boolean certain) {}

  private static final Pattern COMPARING =
      Pattern.compile(
          "java/util/.*(Tree|Sorted|Navigable|Priority|Comparator|[sS]ort|\\.(min|max|binarySearch|compare)).*");

  private static final Pattern OF_NUMBERS =
      Pattern.compile(
          "java/util/(Arrays\\.\\w+\\(\\[[BCSIJFD].*|stream/(Int|Long|Double)Stream\\..*)");

  /** The first use of each class, in order. */
  final Map<JobClass, Touch> touched = new LinkedHashMap<>();

  /** The reads and writes of each field, in order. */
  final Map<JobClass.Field, List<Site>> accesses = new LinkedHashMap<>();

  /** Whether the JDK may be asked for the text of an object of the job's. */
  boolean makesTexts;

  /** Whether it calls what may sort or compare the job's objects. */
  private boolean compares;

  /** Whether it comes to a use of a class that {@link Checker} bars. */
  boolean meetsBarred;

  private final Reach reach;
  private final Callees callees;
  private final Scope scope;
  private final Map<JobClass.Method, int[]> orders = new HashMap<>();
  private final Map<JobClass.Method, List<Site>> callers = new HashMap<>();
  private int count;
  private int constructed;

  CodeWalk(Reach reach, Callees callees, Scope scope) {
    this.reach = reach;
    this.callees = callees;
    this.scope = scope;
  }

  /** The main class's constructors, and then all that its tasks may run. */
  static CodeWalk ofTasks(Reach reach, Callees callees) {
    var walk = new CodeWalk(reach, callees, Scope.ALL);
    JobClass main = reach.main();
    List<JobClass.Method> constructors =
        main.methods.values().stream().filter(method -> method.name.equals("<init>")).toList();
    constructors.forEach(constructor -> walk.enter(constructor, constructors.size() == 1));
    walk.constructed = walk.count;
    List<JobClass.Method> entries = walk.entriesOf(main);
    entries.stream().filter(m -> m.name.matches("run|solve")).forEach(m -> walk.enter(m, true));
    entries.forEach(entry -> walk.enter(entry, false));
    // What initialisers make may be called later too, but for lambdas that the JDK runs at once.
    for (JobClass type : reach.present()) {
      if (!type.name.contains(Lambdas.NAME_PART)) {
        walk.entriesOf(type).forEach(entry -> walk.enter(entry, false));
      }
      type.methods.values().stream()
          .filter(method -> reach.isReached(method) && !walk.covers(method))
          .forEach(walk::enterKeptLambdas);
    }
    return walk;
  }

  /**
   * A walk of what the JDK may call back as this one's code runs, though that code does not make
   * it: the job's comparisons, and the lambdas that initialisers keep.
   */
  CodeWalk ofCallbacks() {
    var walk = new CodeWalk(reach, callees, Scope.ALL);
    boolean readsAFunction =
        accesses.keySet().stream()
            .anyMatch(field ->
                field
                    .type()
                    .descriptorString()
                    .matches("\\[*Ljava/util/(Comparator;|function/.*)"));
    for (JobClass type : reach.present()) {
      if (!reach.classes.isTrusted(type.name) && !type.name.contains(Lambdas.NAME_PART)) {
        for (JobClass.Method method : type.methods.values()) {
          if (compares && method.name.matches("compare(To)?")) {
            walk.enter(method, false);
          } else if (readsAFunction && method.name.equals("<clinit>")) {
            walk.enterKeptLambdas(method);
          }
        }
      }
    }
    return walk;
  }

  boolean covers(JobClass.Method method) {
    return orders.containsKey(method);
  }

  /** Whether it may run while the root task is made, which is outside any task. */
  boolean isInConstruction(Site site) {
    return orderOf(site) < constructed;
  }

  /** How many instructions it has taken in. */
  int length() {
    return count;
  }

  int orderOf(Site site) {
    int[] order = orders.get(site.method());
    return order == null ? Integer.MAX_VALUE : order[site.at()];
  }

  List<JobClass.Method> targetsOf(InvokeInstruction call) {
    return callees.possible(call);
  }

  List<Site> callersOf(JobClass.Method method) {
    return callers.getOrDefault(method, List.of());
  }

  List<Site> accessesOf(JobClass.Field field) {
    return accesses.getOrDefault(field, List.of());
  }

  void enter(JobClass.Method method, boolean certain) {
    if (covers(method) || !reach.isReached(method)) {
      return;
    }
    int[] order = new int[method.code().size()];
    orders.put(method, order);
    var flow = new Flow(method.code());
    int skippedUntil = certain ? 0 : Integer.MAX_VALUE;
    for (int at = flow.first(); at < order.length; at = flow.following(at)) {
      var site = new Site(method, at);
      order[at] = count++;
      visit(site, at >= skippedUntil && !flow.isInATry(at));
      for (int next : flow.successors(at)) {
        skippedUntil = Math.max(skippedUntil, next);
      }
      skippedUntil = site.instruction() instanceof ReturnInstruction ? order.length : skippedUntil;
    }
  }

  /** Takes in one instruction, and all that it calls. */
  void visit(Site site, boolean certain) {
    Instruction instruction = site.instruction();
    meetsBarred |= reach.checker.isBarred(instruction);
    if (instruction instanceof NewObjectInstruction creation) {
      JobClass type = reach.classes.find(creation.className().asInternalName());
      touch(type, site, certain);
      if (type != null && scope == Scope.ALL) {
        entriesOf(type).forEach(entry -> enter(entry, false));
      }
    } else if (instruction instanceof FieldInstruction
        && reach.checker.check(instruction) instanceof Checker.OwnField(JobClass.Field field)) {
      accesses.computeIfAbsent(field, _ -> new ArrayList<>()).add(site);
      touch(field.isStatic() ? field.owner() : null, site, certain);
    } else if (instruction instanceof InvokeInstruction call) {
      call(call, site, certain);
    }
  }

  private void call(InvokeInstruction call, Site site, boolean certain) {
    makesTexts |=
        call.name().stringValue().matches("append|valueOf|toString|deepToString|format(ted)?")
            && call.type().stringValue().matches(".*Ljava/lang/Object;\\).*|\\(\\).*");
    String name = call.owner().asInternalName() + "." + call.name();
    compares |=
        COMPARING.matcher(name).matches() && !OF_NUMBERS.matcher(name + call.type()).matches();
    List<JobClass.Method> targets = callees.possible(call);
    for (JobClass.Method target : targets) {
      touch(call.opcode() == Opcode.INVOKESTATIC ? target.owner : null, site, certain);
      if (goesInto(target.owner)) {
        callers.computeIfAbsent(target, _ -> new ArrayList<>()).add(site);
        enter(target, certain && targets.size() == 1);
        if (scope != Scope.ALL
            && target.owner.name.contains(Lambdas.NAME_PART)
            && goesToTheJdk(site, true)) {
          entriesOf(target.owner).forEach(entry -> enter(entry, false));
        }
      }
    }
  }

  private boolean goesInto(JobClass type) {
    return switch (scope) {
      case AUTHORS -> reach.classes.isAuthors(type.name);
      case UNTRUSTED -> !reach.classes.isTrusted(type.name);
      case CALLS, ALL -> true;
    };
  }

  private void enterKeptLambdas(JobClass.Method method) {
    for (int at = 0; at < method.code().size(); at++) {
      if (method.code().get(at) instanceof InvokeInstruction call
          && call.name().equalsString(Lambdas.FACTORY)
          && !goesToTheJdk(new Site(method, at), false)) {
        visit(new Site(method, at), false);
      }
    }
  }

  /** {@code evenIfKept} includes the JDK's methods that make another function of it. */
  private boolean goesToTheJdk(Site lambda, boolean evenIfKept) {
    DataFlow values = lambda.method().values();
    return values.usersOf(lambda.at()).stream()
        .anyMatch(user ->
            values.instruction(user.at()) instanceof InvokeInstruction call
                && reach.checker.check(call) instanceof Checker.Call jdk
                && (evenIfKept || !jdk.rule().has("composes"))
                && call.typeSymbol().parameterList().stream()
                    .anyMatch(type -> type.descriptorString().startsWith("Ljava/util/function/")));
  }

  private List<JobClass.Method> entriesOf(JobClass type) {
    return reach.classes.ancestry(type).own().stream()
        .flatMap(supertype -> supertype.methods.values().stream())
        .filter(reach::isCalledFromOutside)
        .toList();
  }

  /** Such an interface is initialised with each class that implements it. */
  private static boolean hasDefaultMethod(JobClass face) {
    return face.methods.values().stream()
        .anyMatch(method -> !method.is(AccessFlag.STATIC) && !method.is(AccessFlag.ABSTRACT));
  }

  private void touch(@Nullable JobClass type, Site site, boolean certain) {
    if (type != null && !touched.containsKey(type)) {
      touched.put(type, new Touch(site, count++, certain));
      touch(reach.classes.find(type.superName), site, certain);
      for (JobClass face :
          type.is(AccessFlag.INTERFACE)
              ? List.<JobClass>of()
              : reach.classes.ancestry(type).own()) {
        if (face.is(AccessFlag.INTERFACE) && hasDefaultMethod(face)) {
          touch(face, site, certain);
        }
      }
    }
  }
}
