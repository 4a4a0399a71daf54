package quarry.wasm.job;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quarry.runtime.sandbox.classes.Refusal;

/**
 * Refuses Rust's files, sockets, processes and standard input. On this target its library asks the
 * host nothing, so no call can trap: it answers as if no file existed, which a job may take for an
 * empty one.
 */
final class RustSystemCalls {
  /** In LLVM text, rustc names each callee in a comment. */
  private static final Pattern CALL =
      Pattern.compile(
          "(?m)^; (?:call|invoke) (<?std::(fs::|net::(tcp|udp)::|io::stdio::stdin|process::Command"
              + "|path::Path>?::(exists|try_exists|is_file|is_dir|is_symlink|metadata|read_dir)).*)");

  private static final Pattern ARGUMENTS = Pattern.compile("(?m)^; (call|invoke) std::env::args");

  private RustSystemCalls() {}

  /** Takes the job as LLVM text in which nothing is inlined. */
  static void refuseAny(String survey) throws Refusal {
    if (ARGUMENTS.matcher(survey).find()) {
      throw new Refusal("std::env::args is empty in a job: take the arguments from quarry::main!");
    }
    Matcher call = CALL.matcher(survey);
    if (call.find()) {
      throw new Refusal(
          "a job cannot use files, sockets, processes or standard input (%s); give it files with --input, and read them with quarry::inputs"
              .formatted(call.group(1)));
    }
  }
}
