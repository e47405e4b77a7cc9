<?xml version="1.0" encoding="utf-8"?>
<!-- The library's manifest, which the build of an app merges into its own. -->
<manifest xmlns:android="http://schemas.android.com/apk/res/android" package="org.gareplay.android.library">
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
  <!-- For a fan's live camera. They are requested when the fan taps "Go live". -->
  <uses-permission android:name="android.permission.CAMERA" />
  <uses-permission android:name="android.permission.MODIFY_AUDIO_SETTINGS" />
  <uses-permission android:name="android.permission.RECORD_AUDIO" />
  <!-- The permissions would otherwise hide the app from devices that lack these. -->
  <uses-feature android:name="android.hardware.camera" android:required="false" />
  <uses-feature android:name="android.hardware.camera.autofocus" android:required="false" />
  <uses-feature android:name="android.hardware.microphone" android:required="false" />

  <application>
    <activity
        android:name="org.gareplay.android.FanPageActivity"
        android:configChanges="keyboardHidden|orientation|screenLayout|screenSize|smallestScreenSize|uiMode"
        android:exported="false"
        android:theme="@android:style/Theme.DeviceDefault.NoActionBar"
        android:windowSoftInputMode="adjustResize" />
    <service android:name="org.gareplay.android.FanService" android:exported="false" android:foregroundServiceType="connectedDevice" />
  </application>
</manifest>
