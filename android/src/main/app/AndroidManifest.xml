<?xml version="1.0" encoding="utf-8"?>
<manifest xmlns:android="http://schemas.android.com/apk/res/android"
    package="org.gareplay.android" android:versionCode="2" android:versionName="0.1.0">
  <uses-sdk android:minSdkVersion="26" android:targetSdkVersion="35" />

  <!-- A backup would copy an earlier release's ticket. The page is on 127.0.0.1, and a downloaded
       profile is checked by its hash, so HTTP suffices. -->
  <application
      android:allowBackup="false"
      android:label="GaReplay"
      android:usesCleartextTraffic="true"
      android:theme="@android:style/Theme.DeviceDefault.NoActionBar">
    <activity android:name=".app.JoinActivity" android:exported="true">
      <intent-filter>
        <action android:name="android.intent.action.MAIN" />
        <category android:name="android.intent.category.LAUNCHER" />
      </intent-filter>
      <intent-filter>
        <action android:name="android.intent.action.VIEW" />
        <category android:name="android.intent.category.DEFAULT" />
        <category android:name="android.intent.category.BROWSABLE" />
        <data android:scheme="gareplay" android:host="join" />
      </intent-filter>
    </activity>
  </application>
</manifest>
