# R8 only removes unused library code. Stack traces stay readable.
-dontobfuscate
-dontoptimize
-keepattributes SourceFile,LineNumberTable,Signature,InnerClasses,EnclosingMethod,*Annotation*
-keep class org.slf4j.jul.** { *; }
