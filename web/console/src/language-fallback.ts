/**
 * Import it before uPlot, which passes `navigator.language` to `Intl` while its module loads. That
 * throws for an invalid language tag, such as the "C" that WebKitGTK reports in the locale C.UTF-8.
 */
try {
  Intl.getCanonicalLocales(navigator.language);
} catch {
  Object.defineProperty(navigator, "language", { value: "en" });
}

export {};
