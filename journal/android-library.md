# An Android library with a club's branding

## Problem

A club has its own app, and could reuse ours only by copying its service and network code. Two faults had the browser tab as their cause: from Android 14 the Wi-Fi lock acts only while its own app is in the foreground, and Leave was only in a notification that a fan can deny.

Nothing here ran on a device. Robolectric does not model the lock's foreground rule, so the test checks only that the page is in our activity.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Showing the page | A web view in the library's activity. It costs about 200 lines for the camera permission, the file chooser and full screen, and three more permissions in the club's app. | Keeping the tab and having the browser bind our service: it depends on the browser, and could not be tested either. |
| Consent | In the library, for each new link | In the app: a club that forwards a deep link would let any web page replace the root of trust. |
| Third-party libraries | Listed in a POM beside the AAR | Bundled: an app that has Jackson would fail with duplicate classes. |
| Cleartext to loopback | The app permits it, and `openFanPage` throws if it has not | A setting in the library's manifest would weaken, or conflict with, the app's own. |
| The ticket | A file outside backups | Shared preferences: a club's app normally has backups on. |
| Translations | One JSON file per language, keyed by the English text, for the page and the native texts | Android resources need a generated `R` class, and a second file per language. Symbolic keys would survive a change of wording, which now makes a club's text fall back to English. |
| Colours | Two; text is black or white by luminance, and the rest is mixed | Seven free colours allow unreadable pages. |

The APK is built from the AAR, with the manifest merger that Gradle uses. The AAR has 1.1 MB.

## What failed

- Debian's `aapt2` links against Android 10, which lacks `enableOnBackInvokedCallback`, and it could not use Android 15's resources from `android-all`. In an app that enables predictive back, Back should therefore close the page instead of leaving a replay.
- The POM first named Bouncy Castle 1.86. Robolectric's test dependency had displaced our 1.87, also in the APK.
- The count of Wi-Fi locks was once -1. We suspected a race between two sessions; the cause was the finalizer of `MulticastLock`, whose release Robolectric counts again.
- The update message first replaced the page, and with it the only Leave button.
