package org.gareplay.server.api;

class Release1b9a51d0FixtureTest extends EncryptedReleaseFixtureSuite {
  Release1b9a51d0FixtureTest() {
    super("1b9a51d0", "upload-27eeae3950", "tickets.csv", "expected/match-tickets.csv");
  }
}
