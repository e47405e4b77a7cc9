import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["**/target/", "out/"] },
  js.configs.recommended,
  {
    languageOptions: { globals: { ...globals.browser, uPlot: "readonly" } },
    rules: {
      eqeqeq: ["error", "smart"],
      "no-eval": "error",
      "no-redeclare": ["error", { builtinGlobals: false }],
      "no-restricted-properties": [
        "error",
        ...["innerHTML", "outerHTML", "insertAdjacentHTML"].map((property) => ({
          property,
          message: "Use textContent, so that users' text stays text.",
        })),
      ],
      "no-var": "error",
      "prefer-const": "error",
    },
  },
  // The report inlines its scripts, so they share one global scope.
  { files: ["emulator/**/*.js"], languageOptions: { sourceType: "script" } },
];
