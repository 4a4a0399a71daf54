package quarry.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_16LE;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;

/**
 * The arguments as they were typed. What java.exe passes to {@code main} has been through the ANSI
 * code page, which turns other letters into "?" or look-alikes, and has file names for "*" and "?".
 */
@SuppressWarnings("restricted")
final class WindowsArguments {
  /** The C runtime's {@code _crt_argv_unexpanded_arguments}. */
  private static final int UNEXPANDED = 1;

  private WindowsArguments() {}

  static String[] read(String mainClass) {
    return afterLauncher(commandLine(), mainClass).toArray(String[]::new);
  }

  /** The words after the JVM's options and the main class, or the jar that stands for it. */
  static List<String> afterLauncher(List<String> words, String mainClass) {
    for (int i = 1; i < words.size(); i++) {
      if (words.get(i).equals(mainClass) || words.get(i - 1).equals("-jar")) {
        return words.subList(i + 1, words.size());
      }
    }
    throw new IllegalStateException("start Quarry with quarry.cmd, and not from an argument file");
  }

  /** The C runtime splits the process's UTF-16 command line, by the rules that shells quote for. */
  private static List<String> commandLine() {
    SymbolLookup crt = SymbolLookup.libraryLookup("ucrtbase", Arena.global());
    FunctionDescriptor pointer = FunctionDescriptor.of(ADDRESS.withTargetLayout(ADDRESS));
    MethodHandle split =
        function(crt, "_configure_wide_argv", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    MemorySegment array;
    try {
      if ((int) split.invokeExact(UNEXPANDED) != 0) {
        throw new IllegalStateException("Windows cannot split the command line");
      }
      array = ((MemorySegment) function(crt, "__p___wargv", pointer).invokeExact()).get(ADDRESS, 0);
    } catch (Throwable e) {
      throw new IllegalStateException("Windows did not give the command's arguments", e);
    }
    List<String> words = new ArrayList<>();
    while (true) {
      MemorySegment word = array.reinterpret(Long.MAX_VALUE).getAtIndex(ADDRESS, words.size());
      if (word.address() == 0) {
        return words;
      }
      words.add(word.reinterpret(Long.MAX_VALUE).getString(0, UTF_16LE));
    }
  }

  private static MethodHandle function(SymbolLookup library, String name, FunctionDescriptor type) {
    return Linker.nativeLinker().downcallHandle(library.findOrThrow(name), type);
  }
}
