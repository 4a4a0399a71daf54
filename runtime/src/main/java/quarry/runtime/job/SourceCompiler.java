package quarry.runtime.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.source.util.JavacTask;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import javax.lang.model.element.Element;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.NestingKind;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.TypeMirror;
import javax.tools.Diagnostic;
import javax.tools.DiagnosticCollector;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.StandardJavaFileManager;
import javax.tools.StandardLocation;
import javax.tools.ToolProvider;
import quarry.api.Task;
import quarry.runtime.codec.ByteOrderMark;
import quarry.runtime.worker.ClassPath;

/** Compiles a job's sources in memory, and finds its root task. */
final class SourceCompiler {
  private static final List<String> OPTIONS =
      List.of("-g", "-parameters", "-proc:none", "-implicit:none", "--release", "25");

  private SourceCompiler() {}

  /** {@code jobName} is the file's or the folder's, and picks the root among several tasks. */
  static JobJar.Contents compile(
      Map<Path, byte[]> sources, SortedMap<String, byte[]> libraries, String jobName)
      throws RefusedJob, IOException {
    JavaCompiler javac = ToolProvider.getSystemJavaCompiler();
    if (javac == null) {
      throw new RefusedJob("this Java has no compiler: use a JDK, or give the job as a jar");
    }
    List<JavaFileObject> units = new ArrayList<>();
    for (Map.Entry<Path, byte[]> source : sources.entrySet()) {
      // Some editors add this file to every project. A job has no use for modules.
      if (!source.getKey().endsWith("module-info.java")) {
        units.add(new Source(source.getKey(), text(source.getKey(), source.getValue())));
      }
    }
    DiagnosticCollector<JavaFileObject> diagnostics = new DiagnosticCollector<>();
    try (StandardJavaFileManager files = javac.getStandardFileManager(null, Locale.ROOT, UTF_8)) {
      files.setLocationFromPaths(StandardLocation.CLASS_PATH, List.of(ClassPath.of(Task.class)));
      files.setLocationFromPaths(StandardLocation.SOURCE_PATH, List.of());
      MemoryFiles classes = new MemoryFiles(files, libraries);
      JavacTask task =
          (JavacTask) javac.getTask(new StringWriter(), classes, diagnostics, OPTIONS, null, units);
      Iterable<? extends Element> types = task.analyze();
      refuseIfErrors(diagnostics);
      String main = rootTask(task, types, jobName);
      task.generate();
      refuseIfErrors(diagnostics);
      return new JobJar.Contents(classes.written(), main);
    } catch (RuntimeException crash) {
      // This is how javac reports whatever it throws itself.
      throw new RefusedJob(
          crash.getCause() instanceof StackOverflowError
              ? "the job's code is nested too deeply to compile: split its longest expression"
              : "the compiler cannot read the job's code or libraries: " + crash.getMessage());
    }
  }

  private static String text(Path file, byte[] bytes) throws RefusedJob {
    Charset charset = ByteOrderMark.charsetOf(bytes);
    ByteBuffer in = ByteBuffer.wrap(bytes);
    String text;
    try {
      text = charset.newDecoder().decode(in).toString();
    } catch (CharacterCodingException e) {
      long line = (new String(bytes, 0, in.position(), charset) + ".").lines().count();
      throw new RefusedJob(file + " is not UTF-8 text at line " + line + ": save it as UTF-8");
    }
    if (ByteOrderMark.isMisread(text)) {
      throw new RefusedJob(file + " is not UTF-8 text: save it as UTF-8");
    }
    return ByteOrderMark.strip(text);
  }

  private static void refuseIfErrors(DiagnosticCollector<JavaFileObject> diagnostics)
      throws RefusedJob {
    List<String> errors =
        diagnostics.getDiagnostics().stream()
            .filter(diagnostic -> diagnostic.getKind() == Diagnostic.Kind.ERROR)
            .map(Object::toString)
            .toList();
    if (!errors.isEmpty()) {
      String count = errors.size() + (errors.size() == 1 ? " error" : " errors");
      throw new RefusedJob(String.join("\n", errors) + "\n" + count);
    }
  }

  private static String rootTask(JavacTask task, Iterable<? extends Element> types, String jobName)
      throws RefusedJob {
    TypeMirror taskType =
        task.getTypes().erasure(task.getElements().getTypeElement(Task.class.getName()).asType());
    List<String> publicTasks = new ArrayList<>();
    List<String> named = new ArrayList<>();
    for (Element element : types) {
      if (element instanceof TypeElement type
          && type.getNestingKind() == NestingKind.TOP_LEVEL
          && !type.getKind().isInterface()
          && task.getTypes().isAssignable(type.asType(), taskType)) {
        String name = type.getSimpleName().toString();
        if (name.equals("Main") || name.equalsIgnoreCase(jobName.replace(".java", ""))) {
          named.add(type.getQualifiedName().toString());
        }
        if (type.getModifiers().contains(Modifier.PUBLIC)) {
          publicTasks.add(type.getQualifiedName().toString());
        }
      }
    }
    if (publicTasks.size() == 1 || named.size() == 1) {
      return (publicTasks.size() == 1 ? publicTasks : named).getFirst();
    }
    throw new RefusedJob(
        publicTasks.isEmpty()
            ? jobName + " has no public record that implements quarry.api.Task"
            : "which of "
                + String.join(", ", publicTasks)
                + " is the root task? Name it Main, or like the folder, or make only it public");
  }

  private static final class Source extends SimpleJavaFileObject {
    private final Path file;
    private final String text;

    Source(Path file, String text) {
      super(file.toUri(), Kind.SOURCE);
      this.file = file;
      this.text = text;
    }

    @Override
    public CharSequence getCharContent(boolean ignoreEncodingErrors) {
      return text;
    }

    /** As the user typed it, for javac's messages. */
    @Override
    public String getName() {
      return file.toString();
    }

    /** As with {@code java File.java}, a public class need not be named like its file. */
    @Override
    public boolean isNameCompatible(String simpleName, Kind kind) {
      return !simpleName.endsWith("-info") || super.isNameCompatible(simpleName, kind);
    }
  }
}
