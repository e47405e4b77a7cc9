package org.gareplay.android;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.api.Test;

/** The rules of the library and the app, which the architecture test of {@code cli} cannot see. */
class ArchitectureTest {
  private static final String APP_PACKAGE = "org.gareplay.android.app";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .importUrl(FanService.class.getProtectionDomain().getCodeSource().getLocation());

  @Test
  void appUsesOnlyTheApiOfTheLibrary() {
    noClasses()
        .that()
        .resideInAPackage(APP_PACKAGE)
        .should()
        .dependOnClassesThat(
            resideInAPackage("org.gareplay..")
                .and(resideOutsideOfPackages(APP_PACKAGE))
                .and(not(equivalentTo(GaReplay.class))))
        .check(CLASSES);
  }

  @Test
  void libraryUsesOnlyThePublicApiOfClientAndPlayer() {
    noClasses()
        .that()
        .resideOutsideOfPackage(APP_PACKAGE)
        .should()
        .dependOnClassesThat(
            resideInAPackage("org.gareplay..")
                .and(
                    resideOutsideOfPackages(
                        "org.gareplay.android",
                        "org.gareplay.client",
                        "org.gareplay.player",
                        "org.gareplay.protocol.phone",
                        "org.gareplay.protocol.radio")))
        .check(CLASSES);
  }
}
