package io.kiloshard.tests;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModuleDependencyTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(
              location -> !location.contains("/test-classes/") && !location.contains("-tests.jar"))
          .importPackages("io.kiloshard");

  @ParameterizedTest
  @CsvSource({
    "core, core",
    "protocol, core",
    "pgwire, core",
    "sql, core",
    "metadata, core",
    "id, core metadata",
    "replication, core pgwire",
    "agent, core protocol pgwire metadata replication",
    "proxy, core protocol pgwire sql metadata id replication",
    "controller, core sql metadata replication",
    "bench, core pgwire",
  })
  void dependsOnlyOnAllowedModules(String module, String allowedModules) {
    String[] allowedPackages =
        Arrays.stream((module + " " + allowedModules).split(" "))
            .map(ModuleDependencyTest::formatPackage)
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage(formatPackage(module))
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.kiloshard..").and(not(resideInAnyPackage(allowedPackages))))
        .check(CLASSES);
  }

  @Test
  void hasNoPackageCycle() {
    slices().matching("io.kiloshard.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void keepsImporterIndependentOfAgent() {
    noClasses()
        .that()
        .resideInAPackage(formatPackage("cli.importer"))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(formatPackage("agent"))
        .check(CLASSES);
  }

  /** The verifier parses the name of an index, which is no statement. */
  @Test
  void readsNoSqlTextAfterPlanner() {
    noClasses()
        .that()
        .resideInAnyPackage(
            formatPackage("proxy.engine"),
            formatPackage("proxy.routing"),
            formatPackage("proxy.transaction"),
            formatPackage("proxy.transport"))
        .and()
        .doNotHaveSimpleName("IndexVerifier")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Lexer.class, Parser.class, Splicer.class, Token.class, TokenCursor.class)
        .check(CLASSES);
  }

  @Test
  void keepsPlannerFreeOfInputAndOutput() {
    noClasses()
        .that()
        .resideInAPackage(formatPackage("sql"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.net..",
            "java.nio.file..",
            "java.sql..",
            "io.netty.channel..",
            formatPackage("core.rpc"))
        .check(CLASSES);
  }

  @Test
  void confinesZooKeeperToMetadataModule() {
    noClasses()
        .that()
        .resideOutsideOfPackage(formatPackage("metadata"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.apache.zookeeper..", "org.apache.curator..")
        .check(CLASSES);
  }

  private static String formatPackage(String module) {
    return "io.kiloshard." + module + "..";
  }
}
