package quarry.runtime.sandbox.classes;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ConstantDynamicEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.Platform;

/** The classes of a job's jar and how they inherit. Each is parsed when it is first asked for. */
public final class JobClasses {
  private static final int MAX_SUPERTYPES = 200;

  /** A class's supertypes: the job's own, itself first, and the nearest ones outside the job. */
  public record Ancestry(
      List<JobClass> own, Class<?> platformSuperclass, List<Class<?>> platform) {}

  private final UnpackedJar jar;
  private final Map<String, JobClass> parsed = new HashMap<>();
  private final Map<String, Ancestry> ancestries = new HashMap<>();
  private final Map<String, String> unusable = new HashMap<>();

  public JobClasses(UnpackedJar jar) {
    this.jar = jar;
  }

  public String mainClass() {
    return jar.mainClass();
  }

  public boolean hasStillClock() {
    return jar.hasStillClock();
  }

  /** See {@link UnpackedJar#assumesTheWorst}. */
  public boolean assumesTheWorst() {
    return jar.assumesTheWorst();
  }

  /** The author's own code is in the main class's package or below it. The rest is libraries. */
  public boolean isAuthors(String name) {
    return UnpackedJar.isAuthors(name, jar.mainClass());
  }

  /** The author's usable classes, but for lambdas and anonymous ones, in name order. */
  List<JobClass> namedByTheAuthor() {
    return jar.classFiles().keySet().stream()
        .filter(name -> isAuthors(name) && !name.matches(".*\\$\\d+"))
        .sorted()
        .map(this::find)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Whether anything has asked for the class so far. */
  public boolean hasParsed(String name) {
    return parsed.containsKey(name);
  }

  /** The class, if it is the job's own and can be used. */
  public @Nullable JobClass find(String name) {
    JobClass found = parse(name);
    return found != null && problemWith(name) == null ? found : null;
  }

  /** Why job code cannot name this type; null if it can. */
  public @Nullable String problemWith(ClassDesc type) {
    if (type.isArray()) {
      return problemWith(type.componentType());
    }
    return type.isPrimitive() ? null : problemWith(Platform.internalName(type));
  }

  @Nullable String problemWith(MethodTypeDesc type) {
    String problem = problemWith(type.returnType());
    for (int i = 0; problem == null && i < type.parameterCount(); i++) {
      problem = problemWith(type.parameterType(i));
    }
    return problem;
  }

  @Nullable String problemWith(String name) {
    JobClass own = parse(name);
    if (own == null) {
      return Platform.find(name) != null
          ? null
          : name.replace('/', '.') + " is not in the job's jar, nor in the JDK's java.base module";
    }
    if (!ancestries.containsKey(name) && !unusable.containsKey(name)) {
      trace(own);
    }
    return unusable.get(name);
  }

  public Ancestry ancestry(JobClass usable) {
    Ancestry ancestry = ancestries.get(usable.name);
    if (ancestry == null) {
      throw new IllegalStateException(usable.name + " was not found through this object");
    }
    return ancestry;
  }

  /** The job's own method that a call resolves to; null if it is inherited from outside. */
  JobClass.@Nullable Method resolve(JobClass owner, String name, MethodTypeDesc type) {
    Ancestry ancestry = ancestry(owner);
    for (JobClass supertype : name.equals("<init>") ? List.of(owner) : ancestry.own()) {
      JobClass.Method method = supertype.methods.get(name + type.descriptorString());
      boolean throughInterface = supertype != owner && supertype.is(AccessFlag.INTERFACE);
      if (method != null && (!throughInterface || method.isVirtual())) {
        boolean classWins =
            throughInterface
                && Platform.methods(ancestry.platformSuperclass(), name, type)
                    .findAny()
                    .isPresent();
        return classWins ? null : method;
      }
    }
    return null;
  }

  JobClass.@Nullable Field resolveField(JobClass owner, String name, String descriptor) {
    for (JobClass supertype : lookupOrder(owner, new LinkedHashSet<>())) {
      JobClass.Field field = supertype.fields.get(name + ":" + descriptor);
      if (field != null) {
        return field;
      }
    }
    return null;
  }

  /** The supertype outside the job that has this method, if any. */
  @Nullable Class<?> platformOwner(JobClass owner, String name, MethodTypeDesc type) {
    for (Class<?> supertype : ancestry(owner).platform()) {
      if (Platform.methods(supertype, name, type).findAny().isPresent()) {
        return supertype;
      }
    }
    return null;
  }

  boolean isSubtype(JobClass type, JobClass of) {
    return find(type.name) == null || ancestry(type).own().contains(of);
  }

  public boolean isEnum(JobClass type) {
    return ancestry(type).platformSuperclass() == Enum.class;
  }

  public boolean isEnum(ClassDesc type) {
    JobClass own = type.isClassOrInterface() ? find(Platform.internalName(type)) : null;
    return own != null && isEnum(own);
  }

  /** The JVM looks for a field in a class, then in its interfaces, then in its superclass. */
  private Set<JobClass> lookupOrder(@Nullable JobClass type, Set<JobClass> order) {
    if (type != null && order.add(type)) {
      type.interfaceNames.forEach(name -> lookupOrder(parse(name), order));
      lookupOrder(parse(type.superName), order);
    }
    return order;
  }

  private void trace(JobClass start) {
    List<JobClass> own = new ArrayList<>(List.of(start));
    JobClass root = start;
    for (JobClass next = parse(root.superName); next != null; next = parse(root.superName)) {
      root = next;
      addSupertype(own, root, start);
    }
    Class<?> superclass = Platform.find(root.superName);
    if (superclass == null || !AllowList.mayExtend(superclass)) {
      String name = root.superName.replace('/', '.');
      unusable.put(
          start.name,
          start.displayName() + " extends " + name + ": " + AllowList.forbidden(name).advice());
      return;
    }
    List<Class<?>> platform = new ArrayList<>(List.of(superclass));
    for (int i = 0; i < own.size(); i++) {
      for (String name : own.get(i).interfaceNames) {
        JobClass ownInterface = parse(name);
        Class<?> platformInterface = Platform.find(name);
        if (ownInterface == null && platformInterface == null) {
          unusable.put(start.name, problemWith(name));
          return;
        } else if (ownInterface == null) {
          platform.add(platformInterface);
        } else if (!own.contains(ownInterface)) {
          addSupertype(own, ownInterface, start);
        }
      }
    }
    ancestries.put(start.name, new Ancestry(own, superclass, platform));
  }

  private static void addSupertype(List<JobClass> own, JobClass supertype, JobClass start) {
    own.add(supertype);
    if (own.size() > MAX_SUPERTYPES) {
      throw new IllegalArgumentException(
          start.displayName() + " has more than " + MAX_SUPERTYPES + " supertypes");
    }
  }

  /** A class has too few constants to fill a step's stack, unless one is part of itself. */
  private static void readConstants(String name, ClassModel model) {
    try {
      for (PoolEntry entry : model.constantPool()) {
        if (entry instanceof ConstantDynamicEntry dynamic) {
          var _ = dynamic.asSymbol();
        }
      }
    } catch (StackOverflowError e) {
      throw new IllegalArgumentException(name + " has a constant that contains itself", e);
    }
  }

  private @Nullable JobClass parse(String name) {
    byte[] bytes = jar.classFiles().get(name);
    bytes = bytes != null || parsed.containsKey(name) ? bytes : StandIns.classFile(name);
    if (bytes != null && !parsed.containsKey(name)) {
      ClassModel model = ClassFile.of().parse(StandIns.redirect(bytes));
      readConstants(name, model);
      if (!model.thisClass().name().equalsString(name)) {
        throw new IllegalArgumentException(name + ".class holds a class of another name");
      }
      if (model.majorVersion() > ClassFile.JAVA_25_VERSION) {
        throw new IllegalArgumentException(name + " is too new; compile with --release 25");
      }
      for (ClassModel plain : Desugar.of(UnusedGenerators.deferClock(model))) {
        var type = new JobClass(plain);
        PerTaskFields.apply(
            type,
            jar.perTaskClasses().contains(type.name)
                || ReviewedLibraries.isPerTask(type.displayName()));
        if (parsed.put(type.name, type) != null) {
          throw new IllegalArgumentException(name + " makes a class that exists already");
        }
      }
    }
    return parsed.get(name);
  }
}
