import { render } from "preact";
import { App } from "./components/app.js";
import { SignInPage } from "./components/sign-in-page.js";
import { formatError } from "../../site-support/errors.js";
import { SessionContext } from "./hooks.js";
import { openSession, signIn } from "./session.js";
import "./style.css";

/** Signs in with a token in the address, removes it from there, and returns whether there was one. */
function consumeSignInLink(): boolean {
  const isSignedIn = location.hash.startsWith("#token=") && signIn(location.hash);
  if (isSignedIn) {
    history.replaceState(null, "", location.pathname);
  }
  return isSignedIn;
}

async function createPage() {
  try {
    const session = await openSession();
    if (!session) {
      return <SignInPage />;
    }
    // Without persistence, a browser that is short of space may evict the outbox.
    // WebKitGTK has no storage manager.
    if ("storage" in navigator) {
      void navigator.storage.persist();
    }
    return (
      <SessionContext.Provider value={session}>
        <App />
      </SessionContext.Provider>
    );
  } catch (error) {
    return <SignInPage initialError={`The app cannot start: ${formatError(error)}`} />;
  }
}

consumeSignInLink();
addEventListener("hashchange", () => {
  if (consumeSignInLink()) {
    location.reload();
  }
});
render(await createPage(), document.body);
if ("serviceWorker" in navigator) {
  await navigator.serviceWorker.register("service-worker.js");
}
