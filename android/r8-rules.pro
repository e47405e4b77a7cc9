# R8 only removes unused library code. Stack traces stay readable.
-dontobfuscate
-dontoptimize
-keepattributes SourceFile,LineNumberTable,Signature,InnerClasses,EnclosingMethod,*Annotation*
-keep class org.gareplay.** { *; }
-keep class org.slf4j.jul.** { *; }
-keepclassmembers enum * { public static **[] values(); public static ** valueOf(java.lang.String); }
