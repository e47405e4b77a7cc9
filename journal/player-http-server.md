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

Animal Sniffer checks our code against API 26, not the libraries'. The module has not run on a device.
