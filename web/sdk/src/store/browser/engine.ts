/** Older Android WebViews lack `userAgentData`, and an app can replace the text of `userAgent`. */
export function isChromium(): boolean {
  return navigator.userAgent.includes("Chrome/") || "userAgentData" in navigator;
}
