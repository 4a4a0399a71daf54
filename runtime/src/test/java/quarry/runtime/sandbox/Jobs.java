package quarry.runtime.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.runtime.sandbox.support.StepThread;
import quarry.runtime.sandbox.support.Thrown;

/**
 * Builds and runs jobs for the sandbox's tests. Each has a main class {@code Job}, which is a
 * {@code Function<String, Object>} from the name of a case to its result.
 */
final class Jobs {
  static final long FUEL = 2_000 * Meter.FUEL_PER_MILLI;

  private static final JavaCompiler JAVAC = ToolProvider.getSystemJavaCompiler();
  private static final StandardJavaFileManager FILES =
      JAVAC.getStandardFileManager(null, null, UTF_8);

  /** What one step came to. {@code text} is its value, or how it failed. */
  record Run(String text, long fuel) {}

  private Jobs() {}

  /** A job whose one case is these statements. They start on line 2. */
  static String source(String statements, String members) {
    return "import java.util.*; import java.util.function.*; import java.util.stream.*; import java.math.*;"
        + " public class Job implements Function<String, Object> {"
        + " public Object apply(String name) { try {\n"
        + statements
        + "\n} catch (RuntimeException e) { throw e; }"
        + " catch (Exception e) { throw new IllegalStateException(e); } }\n"
        + members
        + "}";
  }

  static JobCode load(String statements, String members) throws Refusal {
    return load(jar(compile(source(statements, members))));
  }

  static JobCode load(byte[] jar) throws Refusal {
    Object loaded =
        onStepThread(() -> {
          try {
            return JobCode.load(jar, () -> {});
          } catch (Refusal e) {
            return e;
          }
        });
    if (loaded instanceof Refusal refusal) {
      throw refusal;
    }
    return (JobCode) loaded;
  }

  static Run run(JobCode code, String name) {
    return run(code, name, FUEL);
  }

  static Run run(JobCode code, String name, long fuel) {
    return onStepThread(() -> step(code, code.installMeter(Jobs::outOfFuel, _ -> {}), name, fuel));
  }

  /** As one of many tasks, where {@link #run} is the job's only one. */
  static Run runAmongOthers(JobCode code, String name, long fuel) {
    return onStepThread(() -> {
      Meter meter = code.installMeter(Jobs::outOfFuel, _ -> {});
      meter.begin(fuel);
      return finish(code, meter, name);
    });
  }

  static Run step(JobCode code, Meter meter, String name, long fuel) {
    meter.begin(fuel);
    return finish(code, meter, name);
  }

  private static Run finish(JobCode code, Meter meter, String name) {
    try {
      Object value = instantiate(code.mainClass()).apply(name);
      meter.throwIfStopped();
      return new Run(String.valueOf(value), meter.used());
    } catch (StepStopped e) {
      return new Run(e.reason() + ": " + e.getMessage(), meter.used());
    } catch (RuntimeException e) {
      return new Run(e.getClass().getName() + ": " + Thrown.messageOf(e), meter.used());
    }
  }

  @SuppressWarnings("unchecked")
  static Function<String, Object> instantiate(Class<?> main) {
    try {
      return (Function<String, Object>) main.getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("no usable constructor", e);
    }
  }

  /** The same classes as ordinary Java. */
  static Function<String, Object> plain(Map<String, byte[]> classes) throws ClassNotFoundException {
    var loader =
        new ClassLoader(Jobs.class.getClassLoader()) {
          @Override
          protected Class<?> findClass(String name) throws ClassNotFoundException {
            byte[] bytes = classes.get(name.replace('.', '/'));
            if (bytes == null) {
              throw new ClassNotFoundException(name);
            }
            return defineClass(name, bytes, 0, bytes.length);
          }
        };
    return instantiate(loader.loadClass("Job"));
  }

  static long outOfFuel(long used) {
    throw new StepStopped(StepStopped.Reason.FUEL, "out of fuel");
  }

  static <T> T onStepThread(Callable<T> work) {
    var task = new FutureTask<>(work);
    new StepThread(task, "test-step").start();
    try {
      return task.get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  static String resource(String name) {
    try (InputStream in = Jobs.class.getResourceAsStream("/sandbox/" + name)) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The names after {@code case} at the start of a source's lines. */
  static List<String> cases(String source) {
    return source
        .lines()
        .filter(l -> l.startsWith("      case \""))
        .map(l -> l.split("\"", -1)[1])
        .toList();
  }

  /** Class files by internal name. The first source is {@code Job.java}. */
  static synchronized Map<String, byte[]> compile(String... sources) {
    Map<String, byte[]> classes = new TreeMap<>();
    var files =
        new ForwardingJavaFileManager<>(FILES) {
          @Override
          public JavaFileObject getJavaFileForOutput(
              Location location, String name, JavaFileObject.Kind kind, FileObject sibling) {
            return new SimpleJavaFileObject(URI.create("memory:///out"), kind) {
              @Override
              public OutputStream openOutputStream() {
                return new ByteArrayOutputStream() {
                  @Override
                  public void close() {
                    classes.put(name.replace('.', '/'), toByteArray());
                  }
                };
              }
            };
          }
        };
    List<JavaFileObject> units = new ArrayList<>();
    for (String source : sources) {
      String name = units.isEmpty() ? "Job" : "Library";
      units.add(SimpleJavaFileObject.forSource(URI.create("memory:///" + name + ".java"), source));
    }
    var errors = new StringWriter();
    if (!JAVAC.getTask(errors, files, null, List.of("-proc:none"), null, units).call()) {
      throw new IllegalArgumentException(errors.toString());
    }
    return classes;
  }

  static byte[] jar(Map<String, byte[]> classes) {
    return jar(classes, "Job");
  }

  static byte[] jar(Map<String, byte[]> classes, String mainClass) {
    Map<String, byte[]> entries = new TreeMap<>();
    entries.put("META-INF/MANIFEST.MF", ("Main-Class: " + mainClass + "\n").getBytes(UTF_8));
    classes.forEach((name, bytes) -> entries.put(name + ".class", bytes));
    return zip(entries);
  }

  static byte[] zip(Map<String, byte[]> entries) {
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes)) {
      zip.setLevel(1);
      for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
        zip.putNextEntry(new ZipEntry(entry.getKey()));
        zip.write(entry.getValue());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** All the classes of the jar that this class came from. */
  static Map<String, byte[]> libraryOf(Class<?> type) throws IOException {
    Map<String, byte[]> classes = new TreeMap<>();
    try (var zip =
        new ZipInputStream(type.getProtectionDomain().getCodeSource().getLocation().openStream())) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (entry.getName().endsWith(".class")) {
          classes.put(entry.getName().replaceFirst("\\.class$", ""), zip.readAllBytes());
        }
      }
    }
    return classes;
  }
}
