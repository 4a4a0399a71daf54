package quarry.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each package of the core uses only itself and those before it. */
class LayersTest {
  private static final String ROOT = "quarry.core";

  private static final List<String> ORDER =
      List.of(
          "cache",
          "identity",
          "job",
          "kernel",
          "members",
          "transport",
          "transfer",
          "payloads",
          "blobs",
          "operator",
          "stealing",
          "facts",
          "tiles",
          "graph",
          "cores",
          "mail",
          "checks",
          "certification",
          "loans",
          "homes",
          "placement",
          "work",
          "keepers.record",
          "keepers.storage",
          "keepers.consensus",
          "keepers.seats",
          "keepers.gateway",
          "keepers.depots",
          "keepers",
          "client",
          "Peer");

  private static final JavaClasses CORE =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages(ROOT);

  @Test
  void everyPackageHasItsPlace() {
    assertThat(CORE.stream().map(LayersTest::layer).distinct())
        .containsExactlyInAnyOrderElementsOf(ORDER);
  }

  @Test
  void packagesDependOneWay() {
    assertThat(upwardIn(ORDER)).isEmpty();
  }

  @Test
  void findsWhatGoesAgainstAnotherOrder() {
    assertThat(upwardIn(ORDER.reversed())).anyMatch(use -> use.contains("TaskGraph"));
  }

  private static List<String> upwardIn(List<String> order) {
    return CORE.stream()
        .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
        .filter(use -> use.getTargetClass().getPackageName().startsWith(ROOT))
        .filter(use ->
            order.indexOf(layer(use.getTargetClass())) > order.indexOf(layer(use.getOriginClass())))
        .map(Dependency::getDescription)
        .toList();
  }

  private static String layer(JavaClass type) {
    String name = type.getBaseComponentType().getName().substring(ROOT.length() + 1);
    return name.replaceFirst("(\\.[A-Z]|\\.package-info|\\$).*", "");
  }
}
