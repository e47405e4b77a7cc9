# The Android app

The browser tab described here was replaced; see `android-library.md`.

## Problem

`client` and `player` promised to run on Android, but no app existed. The library could not keep its sockets on cellular, did not know the origin's address, and had a clock that stops in deep sleep.

## Decisions

None was measured on a device; each was judged on its properties.

| Question | Chosen | Rejected |
|---|---|---|
| Showing the page | A browser tab on the service's loopback port | A WebView needs its own code for the camera, file chooser, downloads and full screen, none of which could be tested here |
| Screen off | Pause the node, as the emulator's `pause` fault does, and add the time slept to its clock | A wake lock keeps the phone awake for a whole match. Restarting the client would reset the fan's mobile-data count. |
| Cellular | Bind each socket, and close them all when the network changes | Binding the process would take multicast along |
| Build | Maven, R8, and Debian's `aapt2`, `zipalign` and `apksigner` | Gradle and the SDK: a second build system, and downloads outside any registry |
| Place in the build | The profile `android`, which CI activates | Always on: everyone would need Google's repository and several hundred MB |

## The link

With coordinates in centimetres, the link has 1,136 bytes for one block, 2,438 for 100, 3,076 for 150 and 6,092 for 400. A QR code holds 2,953. So the arena needs the second form, with the profile's URL and hash: 211 bytes.

Any web page can open a link, and the link holds the root of trust, so the app asks first.

## Tests

Surefire starts Robolectric in a private network namespace with two interfaces, so the test sends real multicast. Its last step removes cellular and changes the Wi-Fi network; video must then come from a second phone.

What failed on the way:

- Robolectric 4.18's shadows load classes that Android 14 lacks, so the module compiles against 15. Animal Sniffer still holds it to API 26.
- Maven's dependency plugin cannot unpack an AAR; Ant's `unzip` does.
- Robolectric's `ResultReceiver` ignores its handler, so the activity posts to its own thread.
- Surefire sets `JAVA_HOME` to the wrapper's directory, so the wrapper first called itself.

Robolectric runs the classes before R8, on the JVM. A fault of shrinking or of Android's own libraries would not show.
