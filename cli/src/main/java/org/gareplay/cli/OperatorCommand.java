package org.gareplay.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.gareplay.server.message.Names;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code operator} command. */
@Command(
    name = "operator",
    description = "Add, list, confirm or remove operators' accounts, or print the audit log.")
final class OperatorCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "add",
      description = "Add an account, and print its token. Only its hash is stored.")
  void addOperator(
      @Mixin OriginApiOptions api,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--role",
              paramLabel = "ROLE",
              required = true,
              description = "viewer, moderator, editor or admin; each includes those before it.")
          String role)
      throws IOException {
    JsonNode account =
        api.connect().sendRequest("POST", "operators", Map.of("name", name, "role", role));
    spec.commandLine().getOut().println(account.path("token").asText());
  }

  @Command(name = "list", description = "Print each account as one JSON line.")
  void listOperators(@Mixin OriginApiOptions api) throws IOException {
    api.connect().sendRequest("GET", "operators", null).path("operators").forEach(api::printJson);
  }

  @Command(name = "remove", description = "Void an account's token for good.")
  void removeOperator(@Mixin OriginApiOptions api, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    api.connect().sendRequest("DELETE", "operators/" + Names.checkOperatorName(name), null);
  }

  @Command(
      name = "confirm",
      description = "Let accounts work again after a restore has suspended them.")
  void confirmOperators(
      @Mixin OriginApiOptions api,
      @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names)
      throws IOException {
    names.forEach(Names::checkOperatorName);
    for (String name : names) {
      api.connect().sendRequest("POST", "operators/" + name + "/confirm", null);
    }
  }

  @Command(
      name = "audit",
      description =
          "Print each change by an operator in this match as one JSON line, newest first.")
  void printAuditLog(@Mixin OriginApiOptions api) throws IOException {
    api.printPages("audit?", "entries");
  }
}
