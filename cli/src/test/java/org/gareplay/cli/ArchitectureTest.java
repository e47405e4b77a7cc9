package org.gareplay.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.lang.ArchRule;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses MAIN_CLASSES =
      new ClassFileImporter()
          .withImportOption(
              location -> !location.contains("/test-classes/") && !location.contains("-tests.jar"))
          .importPackages("org.gareplay");

  /** The demo, the commands that run or evaluate experiments, and their options. */
  private static final String EXPERIMENT_CLASS_NAME =
      "org\\.gareplay\\.cli\\.(demo\\.|(Batch|Experiment|RealTime|Scenario)Options|SeatSurvey|"
          + "(Calibrate|Campaign|Check|Compare|Emulate|Host|Medium|Plan|Search|Simulate|Sweep)Command).*";

  /** Sockets, files, threads, the system clock, unseeded randomness and process-wide settings. */
  private static final Pattern NONDETERMINISTIC_MEMBER =
      Pattern.compile(
          String.join(
              "|",
              "java\\.(net|nio\\.channels|nio\\.file|io\\.File|io\\.RandomAccessFile)",
              "javax\\.net\\.",
              "io\\.netty\\.",
              "java\\.lang\\.Thread\\.",
              "java\\.util\\.Timer",
              "java\\.util\\.concurrent\\.\\w*(Executor|ForkJoin)",
              "java\\.util\\.[\\w.]*\\.parallel",
              "java\\.lang\\.System\\.(currentTimeMillis|nanoTime|getProperty|getenv)",
              "java\\.time\\.(Clock|\\w+\\.now)",
              "java\\.lang\\.(Strict)?Math\\.random",
              "java\\.util\\.(Random|SplittableRandom|Date)\\.<init>\\(\\)",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              "java\\.util\\.UUID\\.randomUUID",
              "java\\.util\\.concurrent\\.ThreadLocalRandom",
              "java\\.security\\.SecureRandom"));

  @Test
  void protocolCoreIsDeterministic() {
    createDeterminismRule("org.gareplay.codec..", "org.gareplay.protocol..").check(MAIN_CLASSES);
  }

  @Test
  void determinismRuleReportsViolations() {
    JavaClasses offender = new ClassFileImporter().importClasses(NondeterministicNode.class);
    assertThatThrownBy(() -> createDeterminismRule("org.gareplay.cli").check(offender))
        .hasMessageContainingAll(
            "nanoTime", "SplittableRandom.<init>", "Thread.start", "Socket.<init>");
  }

  @Test
  void modulesDependOnlyOnLowerModules() {
    var architecture = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String module :
        List.of(
            "codec",
            "media",
            "protocol",
            "client",
            "player",
            "radiolinux",
            "server",
            "emulator",
            "cli")) {
      architecture = architecture.layer(module).definedBy("org.gareplay." + module + "..");
    }
    architecture
        .whereLayer("codec")
        .mayNotAccessAnyLayer()
        .whereLayer("media")
        .mayNotAccessAnyLayer()
        .whereLayer("protocol")
        .mayOnlyAccessLayers("codec", "media")
        .whereLayer("client")
        .mayOnlyAccessLayers("codec", "media", "protocol")
        .whereLayer("player")
        .mayOnlyAccessLayers("media", "protocol", "client")
        .whereLayer("radiolinux")
        .mayOnlyAccessLayers("protocol", "client")
        .whereLayer("radiolinux")
        .mayOnlyBeAccessedByLayers("cli")
        .whereLayer("server")
        .mayOnlyAccessLayers("codec", "media", "protocol")
        .whereLayer("emulator")
        .mayOnlyBeAccessedByLayers("cli")
        .whereLayer("cli")
        .mayNotBeAccessedByAnyLayer()
        .check(MAIN_CLASSES);
  }

  @Test
  void protocolPackagesHaveNoCycles() {
    slices().matching("org.gareplay.protocol.(**)").should().beFreeOfCycles().check(MAIN_CLASSES);
  }

  @Test
  void serverPackagesHaveNoCycles() {
    slices().matching("org.gareplay.server.(**)").should().beFreeOfCycles().check(MAIN_CLASSES);
  }

  @Test
  void serverModulesDependOnlyOnLowerModules() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .ensureAllClassesAreContainedInArchitectureIgnoring(
            not(resideInAPackage("org.gareplay.server..")))
        .layer("server-common")
        .definedBy(listServerPackages("feed", "message", "storage", "transport"))
        .layer("ingest")
        .definedBy(listServerPackages("ingest"))
        .layer("replication")
        .definedBy(listServerPackages("replication"))
        .layer("publisher")
        .definedBy(listServerPackages("publisher"))
        .layer("edge-server")
        .definedBy(listServerPackages("edge"))
        .layer("origin")
        .definedBy(
            listServerPackages(
                "api", "backup", "fancamera", "origin", "originserver", "runtime", "upload"))
        .layer("dashboard")
        .definedBy(listServerPackages("dashboard"))
        .whereLayer("server-common")
        .mayNotAccessAnyLayer()
        .whereLayer("ingest")
        .mayNotAccessAnyLayer()
        .whereLayer("replication")
        .mayOnlyAccessLayers("server-common")
        .whereLayer("publisher")
        .mayOnlyAccessLayers("server-common")
        .whereLayer("edge-server")
        .mayOnlyAccessLayers("server-common")
        .whereLayer("origin")
        .mayOnlyAccessLayers("server-common", "ingest", "replication", "publisher")
        .whereLayer("dashboard")
        .mayNotBeAccessedByAnyLayer()
        .check(MAIN_CLASSES);
  }

  @Test
  void deploymentCommandsDoNotDependOnTheEmulator() {
    noClasses()
        .that()
        .resideInAPackage("org.gareplay.cli..")
        .and()
        .haveNameNotMatching(EXPERIMENT_CLASS_NAME)
        .and()
        .doNotBelongToAnyOf(Main.class)
        .should()
        .dependOnClassesThat(
            resideInAPackage("org.gareplay.emulator..").or(nameMatching(EXPERIMENT_CLASS_NAME)))
        .check(MAIN_CLASSES);
  }

  private static String[] listServerPackages(String... names) {
    return Stream.of(names)
        .map(name -> "org.gareplay.server." + name + "..")
        .toArray(String[]::new);
  }

  private static ArchRule createDeterminismRule(String... packages) {
    return noClasses()
        .that()
        .resideInAnyPackage(packages)
        .should()
        .accessTargetWhere(
            describe(
                "the target is nondeterministic",
                (JavaAccess<?> access) ->
                    NONDETERMINISTIC_MEMBER.matcher(access.getTarget().getFullName()).lookingAt()));
  }

  static final class NondeterministicNode {
    long useEnvironment() throws IOException {
      new Thread(() -> {}).start();
      new Socket().close();
      return System.nanoTime() + new SplittableRandom().nextLong();
    }
  }
}
