package quarry.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Files that all depend on each other can only be understood together. */
class CyclesTest {
  private static final String ROOT = "quarry.core";
  private static final int MAX_FILES = 15;

  @Test
  void noCycleIsLarge() {
    Map<String, Set<String>> uses = new HashMap<>();
    for (JavaClass type :
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages(ROOT)) {
      type.getDirectDependenciesFromSelf().stream()
          .map(use -> fileOf(use.getTargetClass()))
          .filter(file -> file.startsWith(ROOT))
          .forEach(uses.computeIfAbsent(fileOf(type), _ -> new TreeSet<>())::add);
    }
    Map<String, Set<String>> reach = new HashMap<>();
    uses.keySet().forEach(file -> reach.put(file, reachedFrom(file, uses)));

    assertThat(reach.keySet().stream().map(file -> cycleOf(file, reach)).distinct())
        .anyMatch(cycle -> cycle.size() > 1)
        .allSatisfy(cycle -> assertThat(cycle).hasSizeLessThanOrEqualTo(MAX_FILES));
  }

  private static List<String> cycleOf(String file, Map<String, Set<String>> reach) {
    return reach.get(file).stream().filter(other -> reach.get(other).contains(file)).toList();
  }

  private static Set<String> reachedFrom(String file, Map<String, Set<String>> uses) {
    Set<String> reached = new TreeSet<>(Set.of(file));
    Deque<String> unvisited = new ArrayDeque<>(reached);
    while (!unvisited.isEmpty()) {
      uses.get(unvisited.pop()).stream().filter(reached::add).forEach(unvisited::push);
    }
    return reached;
  }

  private static String fileOf(JavaClass type) {
    return type.getBaseComponentType().getName().replaceFirst("\\$.*", "");
  }
}
