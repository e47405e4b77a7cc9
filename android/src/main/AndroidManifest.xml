<?xml version="1.0" encoding="utf-8"?>
<manifest xmlns:android="http://schemas.android.com/apk/res/android"
    package="org.gareplay.android" android:versionCode="1" android:versionName="0.1.0">
  <uses-sdk android:minSdkVersion="26" android:targetSdkVersion="35" />
  <uses-permission android:name="android.permission.ACCESS_NETWORK_STATE" />
  <uses-permission android:name="android.permission.CHANGE_NETWORK_STATE" />
  <uses-permission android:name="android.permission.CHANGE_WIFI_MULTICAST_STATE" />
  <uses-permission android:name="android.permission.FOREGROUND_SERVICE" />
  <uses-permission android:name="android.permission.FOREGROUND_SERVICE_CONNECTED_DEVICE" />
  <uses-permission android:name="android.permission.INTERNET" />
  <uses-permission android:name="android.permission.POST_NOTIFICATIONS" />
  <!-- For the Wi-Fi lock. -->
  <uses-permission android:name="android.permission.WAKE_LOCK" />

  <!-- A backup would copy the ticket. A downloaded profile is checked by its hash, so HTTP suffices. -->
  <application
      android:allowBackup="false"
      android:label="GaReplay"
      android:usesCleartextTraffic="true"
      android:theme="@android:style/Theme.DeviceDefault">
    <activity android:name=".JoinActivity" android:configChanges="orientation|screenSize" android:exported="true">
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
    <service android:name=".FanService" android:exported="false" android:foregroundServiceType="connectedDevice" />
  </application>
</manifest>
