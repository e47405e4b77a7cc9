package org.gareplay.android;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.api.Test;

/** The rule of the app, which the architecture test of {@code cli} cannot see. */
class ArchitectureTest {
  @Test
  void appUsesOnlyThePublicApiOfClientAndPlayer() {
    noClasses()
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
        .check(
            new ClassFileImporter()
                .importUrl(FanService.class.getProtectionDomain().getCodeSource().getLocation()));
  }
}
