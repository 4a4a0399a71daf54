package quarry.runtime.sandbox.classes;

import static java.util.stream.Collectors.toSet;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import quarry.runtime.sandbox.support.Platform;

/** Chooses among the versions that a multi-release jar has of one package. */
public final class Releases {
  /** The release of the classes outside {@code META-INF/versions}. */
  public static final int BASE = 0;

  private Releases() {}

  /**
   * The classes for the newest Java for which they make no more forbidden calls than for the
   * oldest.
   */
  public static Map<String, byte[]> newestAllowed(
      NavigableMap<Integer, Map<String, byte[]>> releases) {
    Map<String, byte[]> base = releases.getOrDefault(BASE, Map.of());
    Map<String, byte[]> chosen = base;
    Map<String, byte[]> newer = new HashMap<>(base);
    for (Map<String, byte[]> release : releases.tailMap(BASE + 1).values()) {
      newer.putAll(release);
      if (base.isEmpty()
          || forbiddenCalls(base.values()).containsAll(forbiddenCalls(newer.values()))) {
        chosen = Map.copyOf(newer);
      }
    }
    return chosen;
  }

  private static Set<String> forbiddenCalls(Collection<byte[]> classFiles) {
    return classFiles.stream()
        .flatMap(file -> ClassFile.of().parse(StandIns.redirect(file)).methods().stream())
        .flatMap(method -> method.code().stream())
        .flatMap(CodeModel::elementStream)
        .filter(InvokeInstruction.class::isInstance)
        .map(InvokeInstruction.class::cast)
        .filter(Releases::isForbidden)
        .map(call -> call.owner().asInternalName() + "." + call.name())
        .collect(toSet());
  }

  private static boolean isForbidden(InvokeInstruction call) {
    Class<?> owner = Platform.find(call.owner().asInternalName());
    return owner == null
        ? call.owner().asInternalName().matches("(java|jdk|sun)/.*")
        : AllowList.forMethod(owner, call.name().stringValue(), call.typeSymbol()).advice() != null;
  }
}
