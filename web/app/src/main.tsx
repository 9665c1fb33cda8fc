import { render } from "preact";
import { App } from "./components/app.js";
import { SignInPage } from "./components/sign-in-page.js";
import { formatError } from "../../site-support/errors.js";
import { installDoubleTapGuard } from "./double-tap.js";
import { restoreItems } from "./durable-items.js";
import { SessionContext } from "./hooks.js";
import { completeSignOut, openSession, signIn, signOut, type Session } from "./session.js";
import "./style.css";

/** Removes a token from the address, and returns whether it has signed a rep in. */
async function consumeSignInLink(): Promise<boolean> {
  const link = location.hash;
  if (!link.startsWith("#token=")) {
    return false;
  }
  history.replaceState(null, "", location.pathname);
  const isSignedIn = await signIn(link);
  if (!isSignedIn) {
    alert("This sign-in link is incomplete or no longer valid, so it was not used.");
  }
  return isSignedIn;
}

function describeSignOutFailure(error: unknown): string {
  return (
    `The accounts may still be on this tablet: ${formatError(error)}. ` +
    "Each start of the app tries to remove them again."
  );
}

/** The accounts leave the screen at once, because their erasure can take long, or fail. */
function endSession(session: Session): void {
  render(<p class="empty">Removing the accounts from this tablet…</p>, document.body);
  signOut(session).then(
    () => location.reload(),
    (error: unknown) =>
      render(<SignInPage initialError={describeSignOutFailure(error)} />, document.body),
  );
}

async function createPage(signOutFailure: string | undefined) {
  try {
    const session = await openSession();
    if (!session) {
      return <SignInPage initialError={signOutFailure} />;
    }
    // Without persistence, a browser that is short of space may evict the outbox.
    // WebKitGTK has no storage manager.
    if ("storage" in navigator) {
      void navigator.storage.persist();
    }
    return (
      <SessionContext.Provider value={session}>
        <App onSignOut={() => endSession(session)} />
      </SessionContext.Provider>
    );
  } catch (error) {
    return <SignInPage initialError={`The app cannot start: ${formatError(error)}`} />;
  }
}

installDoubleTapGuard();
addEventListener("hashchange", () => {
  void consumeSignInLink().then((isSignedIn) => isSignedIn && location.reload());
});
// If IndexedDB is unavailable, the page reports it when the store fails to open.
await restoreItems().catch(() => undefined);
const signOutFailure = await completeSignOut().then(() => undefined, describeSignOutFailure);
await consumeSignInLink();
render(await createPage(signOutFailure), document.body);
if ("serviceWorker" in navigator) {
  await navigator.serviceWorker.register("service-worker.js");
}
