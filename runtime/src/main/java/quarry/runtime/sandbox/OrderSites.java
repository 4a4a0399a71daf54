package quarry.runtime.sandbox;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Lets {@link KeyOrders} see each set or map whose order a call may show, or hand on. */
final class OrderSites {
  /** A table's methods that show no order, or only give a view. {@link Texts} sees to texts. */
  private static final Pattern BLIND =
      Pattern.compile(
          "size|isEmpty|contains.*|(get|remove)(?!First|Last|If).*|equals|hashCode|toString|keySet"
              + "|values|\\w*[eE]ntrySet|add(All|To)?|put(All|IfAbsent)?|retainAll|clear|compute.*"
              + "|merge.*|replace");

  /** The methods that do not go through an argument in its order, or that wrap it. */
  private static final Pattern BLIND_TO_ARGUMENTS =
      Pattern.compile(
          ".*\\.(containsAll|removeAll|retainAll)|java/util/Collections\\."
              + "(unmodifiable.*|synchronized.*|checked.*|new.*FromMap|addAll|disjoint|frequency)");

  /** These fill their receiver from their argument. */
  private static final Pattern FILLING =
      Pattern.compile("(<init>|addAll|putAll)\\(Ljava/util/(Collection|Map);\\)[VZ]");

  private static final Pattern LIBRARYS_FILLING =
      Pattern.compile("(<init>|addAll|putAll)\\(L[^;]*(Collection|Set|Map);\\)[VZ]");

  private static final Pattern VIEWING =
      Pattern.compile("(keySet|values|\\w*[eE]ntrySet)\\(\\)L.*");

  /** These give a copy of their one operand. */
  private static final Pattern COPYING =
      Pattern.compile("java/util/(Set|Map)\\.copyOf|java/util/\\w*(Set|Map)\\.clone");

  /** These may call a method of either operand for each element of the other. */
  private static final Pattern ASKING =
      Pattern.compile(
          ".*\\.(contains|remove|retain)All\\(Ljava/util/Collection;\\)Z|java/util/Collections\\.disjoint.*");

  private final Reach reach;
  private final MemoSites memos;
  private final CodeBuilder code;
  private final int freeSlot;

  /** See {@link Accumulator#checked}. A loop's call of {@code iterator} comes before these. */
  private final BitSet checked = new BitSet();

  /** The calls for a match by which a watched stream may stop. */
  private final BitSet matches = new BitSet();

  /**
   * For each return or break by which watched loops may stop, the variables that hold their
   * iterators.
   */
  private final Map<Integer, List<Integer>> stops = new HashMap<>();

  /** For one method. */
  OrderSites(Reach reach, MemoSites memos, CodeBuilder code, int freeSlot) {
    this.memos = memos;
    this.reach = reach;
    this.code = code;
    this.freeSlot = freeSlot;
  }

  /** Writes the instruction, which {@code itself} does, with what goes before and after it. */
  void write(Site site, Runnable itself) {
    if (KeyKinds.asks(site, reach)) {
      Support.call(code.dup(), KeyKinds.class, "asking");
    }
    if (!(site.instruction() instanceof InvokeInstruction call)) {
      for (int iterator : stops.getOrDefault(site.at(), List.of()).reversed()) {
        Support.call(code.aload(iterator), Turns.class, "ends");
      }
      if (checked.get(site.at())) {
        showNumbers((OperatorInstruction) site.instruction());
      }
      itself.run();
      return;
    }
    if (mayShowAHash(site, call)) {
      Support.call(code, KeyOrders.class, "showingAHash");
    }
    Checker.Use use = reach.checker.check(call);
    boolean isJdks = use instanceof Checker.Call;
    boolean isLibrarys = entersALibrary(site);
    String signature = call.name().stringValue() + call.type();
    if (call.opcode() != Opcode.INVOKESTATIC
        && (isJdks
            ? FILLING.matcher(signature).matches()
            : isLibrarys
                && LIBRARYS_FILLING.matcher(signature).matches()
                && isInTheJar(call.owner().asSymbol(), Set.class, Map.class))) {
      code.dup2();
      itself.run();
      if (call.type().stringValue().endsWith("Z")) {
        code.dup_x2().pop();
      }
      Support.call(code, KeyOrders.class, isJdks ? "copied" : "derived");
    } else if (isJdks && COPYING.matcher(nameOf(call)).matches()) {
      writeMaking(itself, "copied");
    } else if (isAuthors(site)
        && call.opcode() != Opcode.INVOKESTATIC
        && VIEWING.matcher(signature).matches()) {
      writeMaking(itself, "derived");
    } else if (matches.get(site.at())) {
      Support.call(code.dup(), Turns.class, "willApply");
      Support.call(code, Turns.class, "matching").dup_x2().pop();
      itself.run();
      Support.call(code.swap(), Turns.class, "ends");
    } else {
      List<Integer> shown = operandsShown(site, call, use);
      if (!shown.equals(List.of(0))
          || call.opcode() == Opcode.INVOKESTATIC
          || !writeFold(site, call, itself)) {
        showOperands(site, call, shown);
        itself.run();
      }
    }
  }

  /** What a {@code hashCode} method works out is taken to go into its own result alone. */
  private boolean mayShowAHash(Site site, InvokeInstruction call) {
    JobClass.Method method = site.method();
    return isAuthors(site)
        && call.name().stringValue().matches("hash|\\w*[hH]ashCode")
        && !call.owner().asSymbol().equals(CD_String)
        && !method.name.equals("hashCode")
        && !method.name.startsWith(Desugar.HELPER);
  }

  /** For a call that makes one object from another. */
  private void writeMaking(Runnable itself, String report) {
    code.dup();
    itself.run();
    Support.call(code.dup_x1().swap(), KeyOrders.class, report);
  }

  private void showOperands(Site site, InvokeInstruction call, List<Integer> shown) {
    if (Folds.takesAFunction(call)) {
      Support.call(code.dup(), Turns.class, "willApply");
    } else if (nameOf(call).matches("java/util/\\w*Collection\\.remove")) {
      Support.call(code.dup2().pop(), KeyOrders.class, "removingFrom");
    } else if (ASKING.matcher(nameOf(call) + call.type()).matches()
        && Spill.typesOf(call).size() == 2) {
      for (int i = 0; i < 2; i++) {
        code.swap().dup2();
        Support.call(load(isAuthors(site)), KeyOrders.class, "asking");
      }
    } else if (!shown.isEmpty()) {
      var operands = new Spill(code, call, freeSlot);
      for (int operand : shown) {
        operands.load(operand);
        boolean isHandedOver =
            entersALibrary(site) && (operand > 0 || call.opcode() == Opcode.INVOKESTATIC);
        if (isHandedOver) {
          Support.call(code, KeyOrders.class, "handingOver");
        } else {
          Support.call(ifDisordered(site), KeyOrders.class, "goingThrough");
        }
      }
      operands.reload();
    }
  }

  /** Writes the call so that {@link Turns} watches what it begins, if that is a fold. */
  private boolean writeFold(Site site, InvokeInstruction call, Runnable itself) {
    String signature = call.name().stringValue() + call.type();
    boolean isStream = signature.equals("stream()Ljava/util/stream/Stream;");
    Folds.Loop loop = null;
    if (isStream || signature.startsWith("iterator()")) {
      var tidy = new TidyTurns(site, reach, origin -> memos.isPartOfAKey(site, origin));
      loop = isStream ? Folds.streamAt(site, tidy, reach) : Folds.loopAt(site, tidy, reach);
    }
    if (loop != null) {
      code.dup();
      itself.run();
      code.swap();
      writeWatch(site, loop, isStream);
    } else if (signature.equals("removeIf(Ljava/util/function/Predicate;)Z")) {
      code.dup2().pop();
      Support.call(ifDisordered(site).ldc(site.place()), Turns.class, "ofRemoval").dup_x1();
      itself.run();
      Support.call(code.swap(), Turns.class, "ends");
    } else {
      return false;
    }
    return true;
  }

  /** The iterator or the stream lies on the stack, and its table above it. */
  private void writeWatch(Site site, Folds.Loop loop, boolean isStream) {
    boolean mayStop = !loop.stops().isEmpty();
    if (loop.isTidy()) {
      load(isAuthors(site));
      Support.call(load(mayStop), KeyOrders.class, "ifWatched");
    } else {
      ifDisordered(site);
    }
    if (isStream) {
      loop.stops().forEach(matches::set);
    } else {
      DataFlow values = site.method().values();
      int iterator = Accumulator.slotOf(values.instruction(values.flow.following(site.at())));
      loop.stops().forEach(at -> stops.computeIfAbsent(at, _ -> new ArrayList<>()).add(iterator));
      checked.or(loop.checked());
      code.loadConstant(loop.variables().size()).anewarray(CD_Object);
      for (int i = 0; i < loop.variables().size(); i++) {
        code.dup().loadConstant(i).aload(loop.variables().get(i)).aastore();
      }
    }
    load(loop.mayWrite());
    Support.call(load(mayStop).ldc(site.place()), Turns.class, isStream ? "ofStream" : "ofLoop");
  }

  private CodeBuilder load(boolean flag) {
    return code.loadConstant(flag ? 1 : 0);
  }

  private void showNumbers(OperatorInstruction operator) {
    TypeKind kind = operator.typeKind();
    boolean isSum = kind == TypeKind.INT || kind == TypeKind.LONG;
    TypeKind wide = isSum ? TypeKind.LONG : TypeKind.DOUBLE;
    code.storeLocal(kind, freeSlot + 2).storeLocal(kind, freeSlot);
    code.loadLocal(kind, freeSlot).conversion(kind, wide);
    code.loadLocal(kind, freeSlot + 2).conversion(kind, wide);
    if (isSum) {
      code.loadConstant(kind == wide ? Turns.HALF_LONG : Turns.HALF_INT);
    }
    Support.call(code, Turns.class, isSum ? "adding" : "comparing");
    code.loadLocal(kind, freeSlot).loadLocal(kind, freeSlot + 2);
  }

  private CodeBuilder ifDisordered(Site site) {
    return Support.call(load(isAuthors(site)), KeyOrders.class, "ifDisordered");
  }

  private boolean isAuthors(Site site) {
    return reach.classes.isAuthors(site.method().owner.name);
  }

  private List<Integer> operandsShown(Site site, InvokeInstruction call, Checker.Use use) {
    List<ClassDesc> types = Spill.typesOf(call);
    int first = call.opcode() == Opcode.INVOKESTATIC ? 0 : 1;
    boolean isOnATable =
        switch (use) {
          case Checker.Call jdk -> mayBeATable(Platform.describe(jdk.owner()));
          case Checker.OwnCall(JobClass.Method callee) ->
              entersALibrary(site) && isInTheJar(callee.owner.type(), Collection.class, Map.class);
          default -> false;
        };
    boolean showsReceiver =
        isOnATable
            && call.opcode() != Opcode.INVOKESPECIAL
            && !BLIND.matcher(call.name().stringValue()).matches();
    boolean showsArguments =
        (use instanceof Checker.Call || entersALibrary(site))
            && !BLIND_TO_ARGUMENTS.matcher(nameOf(call)).matches();
    return IntStream.range(0, types.size())
        .filter(i ->
            i < first
                ? showsReceiver
                : showsArguments
                    && (mayBeATable(types.get(i))
                        || isInTheJar(types.get(i), Iterable.class, Map.class)))
        .boxed()
        .toList();
  }

  private boolean entersALibrary(Site site) {
    return isAuthors(site)
        && reach.checker.check(site.instruction())
            instanceof Checker.OwnCall(JobClass.Method callee)
        && !reach.classes.isAuthors(callee.owner.name);
  }

  /** Whether it is a class in the job's jar that is of either kind. */
  private boolean isInTheJar(ClassDesc type, Class<?> one, Class<?> other) {
    JobClass own =
        type.isClassOrInterface() ? reach.classes.find(Platform.internalName(type)) : null;
    return own != null
        && reach.classes.ancestry(own).platform().stream()
            .anyMatch(it -> one.isAssignableFrom(it) || other.isAssignableFrom(it));
  }

  private static String nameOf(InvokeInstruction call) {
    return call.owner().asInternalName() + "." + call.name();
  }

  /** The JDK looks into what it takes as an {@code Object} only for its text, or to compare it. */
  private static boolean mayBeATable(ClassDesc type) {
    return !type.equals(CD_Object)
        && (Comparands.isSubtype(LinkedHashSet.class, type)
            || Comparands.isSubtype(LinkedHashMap.class, type));
  }
}
