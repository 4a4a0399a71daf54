package quarry.runtime.sandbox.support;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Objects;
import java.util.random.RandomGenerator;

/**
 * What jobs get for {@code nextGaussian} and {@code nextExponential}. The JDK's ziggurat accepts or
 * rejects a point by the platform's {@code Math.exp}, so this runs a copy of the JDK's own class in
 * which that call goes to {@link TableMath}. See journal/platform-bits.md.
 */
public final class Ziggurat {
  private static final String JDK_CLASS = "jdk.internal.util.random.RandomSupport";
  private static final ClassLoader COPIES = new CopyLoader();
  private static final MethodHandle GAUSSIAN = find("computeNextGaussian");
  private static final MethodHandle EXPONENTIAL = find("computeNextExponential");

  private static final ClassValue<Boolean> OWN_GAUSSIAN = overrides("nextGaussian");
  private static final ClassValue<Boolean> OWN_SCALED_GAUSSIAN =
      overrides("nextGaussian", double.class, double.class);
  private static final ClassValue<Boolean> OWN_EXPONENTIAL = overrides("nextExponential");

  private Ziggurat() {}

  public static double nextGaussian(RandomGenerator random) throws Throwable {
    return OWN_GAUSSIAN.get(random.getClass())
        ? random.nextGaussian()
        : (double) GAUSSIAN.invokeExact(random);
  }

  public static double nextGaussian(RandomGenerator random, double mean, double deviation)
      throws Throwable {
    // The JDK's method throws for a negative deviation before it draws.
    return OWN_SCALED_GAUSSIAN.get(random.getClass()) || deviation < 0
        ? random.nextGaussian(mean, deviation)
        : mean + deviation * (double) GAUSSIAN.invokeExact(random);
  }

  public static double nextExponential(RandomGenerator random) throws Throwable {
    return OWN_EXPONENTIAL.get(random.getClass())
        ? random.nextExponential()
        : (double) EXPONENTIAL.invokeExact(random);
  }

  private static ClassValue<Boolean> overrides(String name, Class<?>... parameters) {
    return new ClassValue<>() {
      @Override
      protected Boolean computeValue(Class<?> type) {
        try {
          return type.getMethod(name, parameters).getDeclaringClass() != RandomGenerator.class;
        } catch (NoSuchMethodException e) {
          throw new InternalError(e);
        }
      }
    };
  }

  private static MethodHandle find(String name) {
    try {
      return MethodHandles.publicLookup()
          .findStatic(
              COPIES.loadClass(JDK_CLASS),
              name,
              MethodType.methodType(double.class, RandomGenerator.class));
    } catch (ReflectiveOperationException e) {
      throw new InternalError("this JVM has another ziggurat", e);
    }
  }

  /** Defines anew the classes of the ziggurat's package, which also holds its tables. */
  private static final class CopyLoader extends ClassLoader {
    CopyLoader() {
      super(Ziggurat.class.getClassLoader());
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      if (!name.startsWith("jdk.internal.util.random.") || findLoadedClass(name) != null) {
        return super.loadClass(name, resolve);
      }
      try (InputStream in = getSystemResourceAsStream(name.replace('.', '/') + ".class")) {
        byte[] copy =
            ClassFile.of()
                .transformClass(
                    ClassFile.of().parse(Objects.requireNonNull(in).readAllBytes()),
                    ClassTransform.transformingMethodBodies(CopyLoader::redirect));
        return defineClass(name, copy, 0, copy.length);
      } catch (IOException e) {
        throw new InternalError("this JVM's " + name + " cannot be read", e);
      }
    }

    private static void redirect(CodeBuilder code, CodeElement element) {
      if (element instanceof InvokeInstruction call
          && call.owner().asInternalName().equals("java/lang/Math")
          && call.name().equalsString("exp")) {
        code.invokestatic(ClassDesc.of(TableMath.class.getName()), "exp", call.typeSymbol());
      } else {
        code.with(element);
      }
    }
  }
}
