package quarry.runtime.oracle;

import com.sun.source.tree.AssignmentTree;
import com.sun.source.tree.BlockTree;
import com.sun.source.tree.ClassTree;
import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.tree.ExpressionStatementTree;
import com.sun.source.tree.ExpressionTree;
import com.sun.source.tree.LiteralTree;
import com.sun.source.tree.ModifiersTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.SourcePositions;
import com.sun.source.util.TreeScanner;
import com.sun.source.util.Trees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import javax.lang.model.element.Modifier;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;

/** Edits the {@code @PerTask} marks of one source file. Adding marks moves no line. */
public final class Marks {
  private static final String MARK = "@quarry.api.PerTask ";

  private record Edit(int end, String text) {}

  private final String source;
  private final CompilationUnitTree unit;
  private final SourcePositions positions;
  private final TreeMap<Integer, Edit> editsByStart = new TreeMap<>();

  private Marks(String source) throws IOException {
    this.source = source;
    var file = SimpleJavaFileObject.forSource(URI.create("memory:///Job.java"), source);
    var javac =
        (JavacTask)
            ToolProvider.getSystemJavaCompiler()
                .getTask(null, null, _ -> {}, null, null, List.of(file));
    unit = javac.parse().iterator().next();
    positions = Trees.instance(javac).getSourcePositions();
  }

  /** Marks each class that has static state, or its fields where a class cannot be marked. */
  public static String byClass(String source) {
    return edit(source, (marks, type) -> marks.mark(type, true));
  }

  /** Marks each static field, or its class if that has a static block. */
  public static String byField(String source) {
    return edit(
        source, (marks, type) -> marks.mark(type, staticBlocks(type).findAny().isPresent()));
  }

  /** Moves each marked field's initialiser to a method, for {@link OracleLoader} to find. */
  public static String lifted(String source) {
    return source.contains("PerTask") ? edit(source, Marks::lift) : source;
  }

  private static String edit(String source, BiConsumer<Marks, ClassTree> editor) {
    Marks marks;
    try {
      marks = new Marks(source);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    new TreeScanner<@Nullable Void, @Nullable Void>() {
      @Override
      public @Nullable Void visitClass(ClassTree type, @Nullable Void unused) {
        editor.accept(marks, type);
        return super.visitClass(type, null);
      }
    }.scan(marks.unit, null);
    StringBuilder text = new StringBuilder(source);
    marks
        .editsByStart
        .reversed()
        .forEach((start, edit) -> text.replace(start, edit.end, edit.text));
    return text.toString();
  }

  private void mark(ClassTree type, boolean prefersClass) {
    List<VariableTree> fields = staticFields(type).filter(it -> !isConstant(type, it)).toList();
    boolean hasBlock = staticBlocks(type).findAny().isPresent();
    boolean canMarkClass = type.getKind() != Tree.Kind.ENUM && !type.getSimpleName().isEmpty();
    if (hasMark(type.getModifiers()) || (fields.isEmpty() && !hasBlock)) {
      return;
    } else if (prefersClass && canMarkClass) {
      insert(startOf(type), MARK);
    } else if (!hasBlock) {
      fields.stream()
          .filter(field -> !hasMark(field.getModifiers()))
          .forEach(field -> insert(startOf(field), MARK));
    }
  }

  private void lift(ClassTree type) {
    if (hasMark(type.getModifiers())) {
      return;
    }
    List<String> methods = new ArrayList<>();
    for (VariableTree field : staticFields(type).toList()) {
      ExpressionTree value = initialiserOf(type, field).orElse(null);
      if (hasMark(field.getModifiers()) && !isConstant(type, field) && value != null) {
        String name = OracleLoader.INITIALISER + field.getName();
        String text = source.substring(startOf(value), endOf(value));
        int from = startOfLocalsFor(type, value).orElse(startOf(value));
        String before = source.substring(from, startOf(value));
        String store = before.isEmpty() ? "" : field.getName() + " = ";
        editsByStart.put(from, new Edit(endOf(value), store + name + "()"));
        methods.add(
            "private static %1$s %2$s() { %4$s %1$s %2$s = %3$s; return %2$s; }"
                .formatted(field.getType(), name, text, before.replaceFirst("\\w+\\s*=\\s*$", "")));
      }
    }
    if (!methods.isEmpty()) {
      insert(endOf(type) - 1, String.join(" ", methods));
    }
  }

  /** It is in the declaration, or in an assignment that is a statement of a static block. */
  private static Optional<ExpressionTree> initialiserOf(ClassTree type, VariableTree field) {
    Stream<ExpressionTree> assigned =
        staticBlocks(type)
            .flatMap(block -> block.getStatements().stream())
            .mapMulti((statement, found) -> {
              if (statement instanceof ExpressionStatementTree it
                  && it.getExpression() instanceof AssignmentTree assignment
                  && field.getName().contentEquals(assignment.getVariable().toString())) {
                found.accept(assignment.getExpression());
              }
            });
    return Stream.concat(Stream.ofNullable(field.getInitializer()), assigned).findFirst();
  }

  /** A static block that starts with a local variable and ends with the value is all for it. */
  private Optional<Integer> startOfLocalsFor(ClassTree type, ExpressionTree value) {
    return staticBlocks(type)
        .map(BlockTree::getStatements)
        .filter(all -> !all.isEmpty() && all.getFirst() instanceof VariableTree)
        .filter(
            all -> startOf(all.getLast()) < startOf(value) && endOf(value) < endOf(all.getLast()))
        .map(all -> startOf(all.getFirst()))
        .findAny();
  }

  /** The parser gives an enum's constant no type that has an end. */
  private Stream<VariableTree> staticFields(ClassTree type) {
    return type.getMembers().stream()
        .filter(VariableTree.class::isInstance)
        .map(VariableTree.class::cast)
        .filter(field -> has(type, field, Modifier.STATIC) && endOf(field.getType()) >= 0);
  }

  private static Stream<BlockTree> staticBlocks(ClassTree type) {
    return type.getMembers().stream()
        .filter(member -> member instanceof BlockTree block && block.isStatic())
        .map(BlockTree.class::cast);
  }

  private static boolean isConstant(ClassTree type, VariableTree field) {
    return has(type, field, Modifier.FINAL)
        && field.getInitializer() instanceof LiteralTree
        && field.getType().toString().matches("[a-z]+|String");
  }

  private static boolean has(ClassTree type, VariableTree field, Modifier modifier) {
    return type.getKind() == Tree.Kind.INTERFACE
        || field.getModifiers().getFlags().contains(modifier);
  }

  private static boolean hasMark(ModifiersTree modifiers) {
    return modifiers.getAnnotations().stream()
        .anyMatch(it -> it.getAnnotationType().toString().matches("(quarry.api.)?PerTask"));
  }

  private void insert(int at, String text) {
    editsByStart.put(at, new Edit(at, text));
  }

  private int startOf(Tree tree) {
    return (int) positions.getStartPosition(unit, tree);
  }

  private int endOf(Tree tree) {
    return (int) positions.getEndPosition(unit, tree);
  }
}
