package quarry.runtime.sandbox.rewrite;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.support.MachineErrors;
import quarry.runtime.sandbox.support.Platform;

/**
 * Gives the lines of the author's method handlers that name them, should the stack overflow inside
 * one of their calls to the JDK. Make it before the method's own handlers, which come second.
 */
final class OverflowLines {
  /** A longer method could grow past what the JVM compiles, or past what it loads. */
  private static final int MAX_ELEMENTS = 2_000;

  /** Types that hold no other objects, so that no call on them alone goes deep. */
  private static final Pattern FLAT =
      Pattern.compile(
          "\\[*(.|Ljava/(lang/(String|StringBuilder|Integer|Long|Double|Boolean|Character)"
              + "|math/\\w+|nio/\\w+|util/(BitSet|Random|SplittableRandom));)");

  private record Handler(Label label, int line) {}

  private record Span(Label start, Label end) {}

  private final JobClass.Method method;
  private final CodeBuilder code;
  private final List<Handler> handlers = new ArrayList<>();
  private final Map<Integer, Span> calls = new HashMap<>();

  OverflowLines(JobClass.Method method, Reach reach, CodeBuilder code) {
    this.method = method;
    this.code = code;
    if (!reach.classes.isAuthors(method.owner.name) || method.code().size() > MAX_ELEMENTS) {
      return;
    }
    int line = 0;
    for (int at = 0; at < method.code().size(); at++) {
      CodeElement element = method.code().get(at);
      if (element instanceof LineNumber number) {
        line = number.line();
      } else if (line > 0 && element instanceof InvokeInstruction call && mayGoDeep(call, reach)) {
        cover(at, line);
      }
    }
  }

  /** Precedes the instruction at this index. */
  void before(int at) {
    Optional.ofNullable(calls.get(at)).map(Span::start).ifPresent(code::labelBinding);
  }

  void after(int at) {
    Optional.ofNullable(calls.get(at)).map(Span::end).ifPresent(code::labelBinding);
  }

  /** Follows all of the method's code. */
  void close() {
    for (Handler handler : handlers) {
      code.labelBinding(handler.label).ldc(method.owner.place(method, handler.line));
      SupportCalls.call(code, MachineErrors.class, "overflowed").athrow();
    }
  }

  private boolean mayGoDeep(InvokeInstruction call, Reach reach) {
    // The verifier lets no handler cover the call to a superclass's constructor.
    if (isConstructor()
        && call.name().equalsString(ConstantDescs.INIT_NAME)
        && call.owner().name().equalsString(method.owner.superName)) {
      return false;
    }
    return switch (reach.checker.check(call)) {
      case Checker.Call use -> !Platform.isApi(use.owner()) && mayRecurse(call, use);
      // Neither a library nor a record's equals has a line of the author's.
      case Checker.OwnCall(JobClass.Method callee) ->
          !callee.equals(method)
              && (callee.name.equals("equals") || !reach.classes.isAuthors(callee.owner.name));
      default -> false;
    };
  }

  private static boolean mayRecurse(InvokeInstruction call, Checker.Call use) {
    return use.rule().text("via").startsWith("Regexes")
        || Checker.operands(call, use.owner()).stream()
            .map(ClassDesc::descriptorString)
            .anyMatch(type -> !FLAT.matcher(type).matches());
  }

  private void cover(int at, int line) {
    // Nor may one handler cover code on both sides of that call.
    if (handlers.isEmpty() || handlers.getLast().line != line || isConstructor()) {
      handlers.add(new Handler(code.newLabel(), line));
    }
    Span span = new Span(code.newLabel(), code.newLabel());
    calls.put(at, span);
    code.exceptionCatch(
        span.start,
        span.end,
        handlers.getLast().label,
        Platform.describe(StackOverflowError.class));
  }

  private boolean isConstructor() {
    return method.name.equals(ConstantDescs.INIT_NAME);
  }
}
