package quarry.runtime.worker;

import java.util.List;
import java.util.stream.Stream;

/**
 * How a worker's JVM compiles the loader, which checks and rewrites each job's classes. It runs for
 * a few milliseconds a job, and the job's first step waits for it.
 */
public final class CompilerFlags {
  /** Most of the loader runs too seldom to leave the interpreter otherwise. */
  private static final List<String> EARLY =
      List.of(
          "-XX:Tier0InvokeNotifyFreqLog=4",
          "-XX:Tier3InvocationThreshold=30",
          "-XX:Tier3MinInvocationThreshold=16",
          "-XX:Tier3CompileThreshold=300");

  /** Patterns for the loader's larger classes. They must match none that job code calls. */
  private static final String LOADER =
      """
      AddedMembers* ArrayWrites* Checker* ClassRewriter* CodeWalk* CountedLoop* DataFlow* Desugar*
      FieldUses* Flow* Footprints* FuelPlan* Handover* InstructionRewriter* JobClass* Lambdas*
      MethodRewriter* PlatformCall* Reach* StaticAccess* StaticPlan* StaticTypes* Support* Tab\
      """;

  private CompilerFlags() {}

  /**
   * The optimising compiler would spend more on the loader than on the jobs, whose loops wait
   * behind it. With no room for nodes it gives a method up at once, to the quick compiler.
   */
  public static List<String> all() {
    Stream<String> own =
        Stream.of(LOADER.split("\\s")).map(name -> "quarry.runtime.sandbox." + name);
    Stream<String> unoptimised =
        Stream.concat(own, Stream.of("jdk.internal.classfile.*", "java.lang.classfile.*"))
            .map(type -> "-XX:CompileCommand=MaxNodeLimit," + type + "::*,1");
    return Stream.concat(EARLY.stream(), unoptimised).toList();
  }
}
