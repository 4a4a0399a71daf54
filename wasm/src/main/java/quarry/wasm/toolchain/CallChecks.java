package quarry.wasm.toolchain;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quarry.wasm.toolchain.Places.Place;

/** Lets {@code checks.c} see the calls that draw random numbers. */
final class CallChecks {
  /** The linker sends every call of these to {@code checks.c}, also one through a pointer. */
  static final List<String> OF_RANDOMNESS =
      Workshop.words(
          "rand srand random srandom initstate drand48 lrand48 mrand48 srand48 seed48 lcong48"
              + " _ZNSt3__28__rs_getEv");

  private static final Pattern CALL = Pattern.compile("  [^@]*call [^@]*@([\\w.]+)\\((.*)");

  private static final Pattern MAY_FAIL =
      Pattern.compile(
          String.join("|", OF_RANDOMNESS) + "|_ZNSt3__\\w(14random_shuffle|.*_engineI).*");

  private static final String OF_ENGINE = "_ZNSt3__\\w\\d+[a-z_]+_engineI.*";
  private static final Pattern SEEDS = Pattern.compile(OF_ENGINE + "E4seed[BEI].*");
  private static final Pattern DRAWS = Pattern.compile(OF_ENGINE + "Ecl(B\\w+)?Ev");

  final Places places = new Places();

  /** Takes and gives the file's lines. */
  List<String> addTo(List<String> before, LlvmFile file) {
    List<String> lines = new ArrayList<>();
    for (String line : before) {
      Matcher call = CALL.matcher(line);
      String callee = call.matches() ? call.group(1) : "";
      Place place = MAY_FAIL.matcher(callee).matches() ? file.placeOf(line) : new Place("", 0);
      if (!place.isInLibrary()) {
        lines.add("store i32 " + places.numberOf(place) + ", ptr @quarry_place_");
      }
      if (!place.isInLibrary() && SEEDS.matcher(callee).matches()) {
        lines.add("call void @quarry_seeds_engine_(" + firstArgument(call) + ")");
      } else if (DRAWS.matcher(callee).matches()) {
        lines.add("call void @quarry_draws_from_(" + firstArgument(call) + ")");
      }
      lines.add(line);
      if (!place.isInLibrary()) {
        lines.add("store i32 0, ptr @quarry_place_");
      }
    }
    lines.add(
        """
        @quarry_place_ = external global i32
        declare void @quarry_seeds_engine_(ptr)
        declare void @quarry_draws_from_(ptr)
        """);
    return lines;
  }

  private static String firstArgument(Matcher call) {
    return VariadicCalls.argumentsIn(call.group(2)).getFirst();
  }
}
