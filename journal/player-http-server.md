# An HTTP server that an Android app can embed

## Problem

The fan page ran on Javalin and Jetty, and called the origin with `java.net.http`. Android has neither that client nor the Java 11 and 17 APIs that Jetty uses, so no app could embed the page.

## Options

Only the last was built; the others were judged on their properties.

| Option | Objection |
|---|---|
| NanoHTTPD | No longer maintained |
| Ktor | Its API is Kotlin coroutines |
| Netty | Blocking reloads and the streaming upload proxy would be callback code, for about six connections |
| **Apache HttpCore and HttpClient 5, blocking** | No routing, ranges or JSON: `player.http` adds them in about 300 lines |

A thread per connection makes a blocking reload an ordinary `wait`. HttpClient passes the request's entity through unbuffered, and `Expect: 100-continue` lets the origin refuse an upload before it occupies the uplink.

Jackson is used through its tree model only: Android's compiler turns records into plain classes, which data binding no longer recognises.

## The libraries did not run on Android

Choosing on properties was the mistake. HttpCore's `HttpServer` and `HttpRequester`, and HttpClient's connection operator, load `jdk.net.Sockets` in a static initialiser. Android has no such package, so `FanServer.start` threw `NoClassDefFoundError`. Animal Sniffer had checked our classes, not the libraries'.

| Option | Verdict |
|---|---|
| An HttpCore release from before it used `jdk.net` | Not tried: the version could never be raised |
| Ship stub classes named `jdk.net.*` | Not tried: every embedding app would need the trick |
| OkHttp for the client side | Not tried: a second HTTP stack and Kotlin's runtime, and the server side would still need a replacement |
| **HttpCore's connection classes on our own sockets** | `SocketAcceptor` and `ConnectionPool`. HttpClient and its HTTP/2 jar are gone, and an app can bind the sockets to cellular |

`AndroidApiTest` now follows class references from the five phone modules into their libraries, and checks each class that it reaches against the API 26 signature. Checking whole jars cannot work: HttpCore still contains the classes that we avoid. Its first run blamed Jackson for `VarHandle`. That was the test's fault: the class loader had returned the multi-release variants, which Android ignores. The check does not see classes that are loaded by name.
