package quarry.core;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noMethods;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The protocols get time, chance and I/O from their Env alone, so one seed gives one trace. */
class PurityTest {
  private static final Pattern IMPURE =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.(Thread|ThreadLocal|Runtime|ProcessBuilder)\\..*",
              "java\\.lang\\.System\\.(?!arraycopy).*",
              "java\\.lang\\.(Strict)?Math\\.random\\(.*",
              "java\\.lang\\.ref\\..*",
              "java\\.io\\.(File|RandomAccessFile).*",
              "java\\.(net|nio\\.file|nio\\.channels|util\\.concurrent)\\..*",
              "java\\.security\\.SecureRandom\\..*",
              "java\\.time\\.(Clock\\..*|\\w+\\.now\\(.*)",
              "java\\.util\\.(Timer|Date|IdentityHashMap|WeakHashMap)\\..*",
              "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
              "java\\.util\\.UUID\\.randomUUID\\(\\)",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              "java\\.util\\..*\\.parallel\\w*\\(.*"));

  private static final ArchRule NOTHING_FROM_OUTSIDE =
      noClasses()
          .should()
          .accessTargetWhere(
              DescribedPredicate.<JavaAccess<?>>describe(
                  "it is a thread, a clock, I/O or unseeded chance",
                  access -> IMPURE.matcher(access.getTarget().getFullName()).matches()));

  private static final JavaClasses CORE =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("quarry.core");

  @Test
  void usesNoThreadsClocksIoOrUnseededChance() {
    NOTHING_FROM_OUTSIDE.check(CORE);
    noMethods().should().haveModifier(JavaModifier.SYNCHRONIZED).check(CORE);
  }

  @Test
  void parsesNothingByItself() {
    noClasses()
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "it keeps unknown fields, which quarry.model.Incoming.parse drops",
                access -> access.getTarget().getName().matches("parse\\w*From")))
        .check(CORE);
  }

  @Test
  void hasNoStaticVariables() {
    fields().that().areStatic().should().beFinal().check(CORE);
  }

  @Test
  void findsPlantedImpurities() {
    JavaClasses planted = new ClassFileImporter().importClasses(Impure.class);
    assertThat(NOTHING_FROM_OUTSIDE.evaluate(planted).getFailureReport().getDetails()).hasSize(3);
  }

  static final class Impure {
    double peek(List<String> names) {
      Collections.shuffle(names);
      return Math.random() * (double) System.nanoTime();
    }
  }
}
