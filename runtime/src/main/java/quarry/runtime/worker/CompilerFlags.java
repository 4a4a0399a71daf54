package quarry.runtime.worker;

import java.util.List;
import java.util.stream.Stream;

/**
 * How a worker's JVM compiles the runtime's own code. The optimising compiler would otherwise spend
 * more on that than on the jobs, whose loops wait behind it.
 */
public final class CompilerFlags {
  /** Compiling a method takes as long as some 1,500 calls save. */
  private static final List<String> QUICK =
      List.of(
          "-XX:Tier3InvocationThreshold=1500",
          "-XX:Tier3MinInvocationThreshold=500",
          "-XX:Tier3CompileThreshold=10000",
          "-XX:Tier3BackEdgeThreshold=10000");

  /** Optimising a method takes as long as some 100,000 calls save, or 400,000 turns of a loop. */
  private static final List<String> LATE =
      List.of(
          "-XX:Tier4InvocationThreshold=100000",
          "-XX:Tier4MinInvocationThreshold=5000",
          "-XX:Tier4CompileThreshold=600000",
          "-XX:Tier4BackEdgeThreshold=400000");

  /**
   * Where the engine is compiled in parts. As a whole it takes seconds, and again whenever a new
   * job takes a branch that none had.
   */
  static final List<String> SEAMS =
      List.of(
          """
          codec.BulkCache::bulkOf codec.TaskCodec::handOut codec.TaskCodec::pack codec.RunState::watch
          codec.Decoder::read codec.Elements::read codec.Elements::write codec.Encoder::contents
          codec.Encoder::encode codec.Encoder::mark codec.Encoder::object codec.Encoder::write
          codec.Holders::add codec.Holders::finish codec.Output::primitives codec.Reader::read
          codec.Reader::readWhole codec.Watch::failIfChanged engine.Caller::call engine.WireTasks::outcome
          engine.WireTasks::task engine.Held::open engine.Held::rope engine.JoinMaker::ofJoin
          engine.JoinMaker::ofRange engine.Planner::buildRarer engine.Planner::encode engine.Planner::label
          engine.Planner::node engine.Planner::plan engine.OpenSharedTasks::find engine.OpenSharedTasks::keep
          engine.StepRunner::allowanceSpent engine.StepRunner::report sandbox.support.Meter::refill\
          """
              .split("\\s"));

  /** Nor is a job's code compiled into the engine, which outlives it. */
  private static final List<String> ENTRIES =
      List.of("*::run()Lquarry/api/Step;", "*::resume(Ljava/lang/Object;)Lquarry/api/Step;");

  /** Inlined into each other and into a job, these take seconds, and run no faster. */
  private static final List<String> BIG_NUMBERS =
      Stream.of("add", "subtract", "multiply", "square", "shiftLeft", "shiftRight")
          .map(method -> "java.math.BigInteger::" + method)
          .toList();

  /** The code that loads a job. Job code calls none of it. */
  private static final List<String> LOADER =
      List.of("classes.*", "rewrite.*", "ArrayWrites*", "Footprints*", "Handover*");

  /**
   * A bounded random number is seldom drawn again, so the compiler would leave that as a call. The
   * generator and all of the job's loop variables then live in memory.
   */
  private static final List<String> DRAWS =
      List.of(
          "-XX:CompileCommand=inline,java.util.SplittableRandom::next*",
          "-XX:CompileCommand=inline,java.util.SplittableRandom::mix*");

  private CompilerFlags() {}

  /** With no room for nodes, the optimising compiler leaves the loader to the quick one. */
  public static List<String> all() {
    Stream<String> own = LOADER.stream().map(name -> "quarry.runtime.sandbox." + name);
    Stream<String> unoptimised =
        Stream.concat(own, Stream.of("jdk.internal.classfile.*", "java.lang.classfile.*"))
            .map(type -> "-XX:CompileCommand=MaxNodeLimit," + type + "::*,1");
    Stream<String> apart =
        Stream.of(
                SEAMS.stream().map(method -> "quarry.runtime." + method),
                ENTRIES.stream(),
                BIG_NUMBERS.stream())
            .flatMap(methods -> methods)
            .map(method -> "-XX:CompileCommand=dontinline," + method);
    return Stream.of(QUICK.stream(), LATE.stream(), DRAWS.stream(), unoptimised, apart)
        .flatMap(flags -> flags)
        .toList();
  }
}
