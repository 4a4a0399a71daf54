package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each package of the sandbox uses only itself and those before it, and nothing else of Quarry. */
class SandboxLayersTest {
  private static final String ROOT = "quarry.runtime.sandbox";

  private static final List<String> ORDER =
      List.of("quarry.api", ROOT + ".support", ROOT + ".classes", ROOT + ".rewrite", ROOT);

  private static final JavaClasses SANDBOX =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages(ROOT);

  @Test
  void everyPackageHasItsPlace() {
    assertThat(SANDBOX.stream().map(SandboxLayersTest::layer).distinct()).isSubsetOf(ORDER);
    assertThat(uses().map(use -> layer(use.getTargetClass())).distinct())
        .containsExactlyInAnyOrderElementsOf(ORDER);
  }

  @Test
  void packagesDependOneWay() {
    assertThat(upwardIn(ORDER)).isEmpty();
  }

  @Test
  void findsWhatGoesAgainstAnotherOrder() {
    assertThat(upwardIn(ORDER.reversed())).anyMatch(use -> use.contains("ClassRewriter"));
  }

  private static List<String> upwardIn(List<String> order) {
    return uses()
        .filter(use ->
            order.indexOf(layer(use.getTargetClass())) > order.indexOf(layer(use.getOriginClass())))
        .map(Dependency::getDescription)
        .toList();
  }

  private static Stream<Dependency> uses() {
    return SANDBOX.stream()
        .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
        .filter(use -> layer(use.getTargetClass()).startsWith("quarry."));
  }

  private static String layer(JavaClass type) {
    return type.getBaseComponentType().getPackageName();
  }
}
