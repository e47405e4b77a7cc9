<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.gareplay</groupId>
    <artifactId>gareplay</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>gareplay-android</artifactId>

  <properties>
    <animal.sniffer.skip>false</animal.sniffer.skip>
    <android.version>15-robolectric-14663667-2</android.version>
    <robolectric.directory>${project.build.directory}/robolectric</robolectric.directory>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.gareplay</groupId>
      <artifactId>gareplay-player</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Robolectric's older version would otherwise be the one that is packaged. -->
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcprov-jdk18on</artifactId>
      <version>${bouncycastle.version}</version>
    </dependency>
    <!-- Android sends java.util.logging to logcat. -->
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-jdk14</artifactId>
      <version>2.0.20</version>
      <scope>runtime</scope>
    </dependency>
    <!-- The tests run a venue's servers as processes. -->
    <dependency>
      <groupId>org.gareplay</groupId>
      <artifactId>gareplay-cli</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.robolectric</groupId>
      <artifactId>robolectric</artifactId>
      <version>4.18.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.vintage</groupId>
      <artifactId>junit-vintage-engine</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>${archunit.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <version>4.4.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.robolectric</groupId>
      <artifactId>android-all</artifactId>
      <version>${android.version}</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.2.0</version>
        <dependencies>
          <dependency>
            <groupId>com.android.tools.build</groupId>
            <artifactId>manifest-merger</artifactId>
            <version>31.5.2</version>
          </dependency>
        </dependencies>
        <executions>
          <!-- Merges the library's manifest into the app's, with the tool that Gradle uses. -->
          <execution>
            <id>merge-manifests</id>
            <phase>package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <mkdir dir="${project.build.directory}/apk"/>
                <java classname="com.android.manifmerger.Merger" classpathref="maven.plugin.classpath" fork="true" failonerror="true">
                  <arg value="--main"/>
                  <arg file="src/main/app/AndroidManifest.xml"/>
                  <arg value="--libs"/>
                  <arg file="src/main/AndroidManifest.xml"/>
                  <arg value="--out"/>
                  <arg file="${project.build.directory}/apk/AndroidManifest.xml"/>
                </java>
              </target>
            </configuration>
          </execution>
          <!-- Maven cannot put an Android archive on a class path. -->
          <execution>
            <phase>process-test-classes</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <unzip src="${androidx.test:monitor:aar}" dest="${robolectric.directory}/monitor"/>
                <unzip src="${androidx.test.espresso:espresso-idling-resource:aar}" dest="${robolectric.directory}/espresso-idling-resource"/>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <!-- Robolectric would download these itself, past Maven's settings. -->
          <execution>
            <id>copy-android-runtimes</id>
            <phase>process-test-classes</phase>
            <goals>
              <goal>copy</goal>
            </goals>
            <configuration>
              <skip>${maven.test.skip}</skip>
              <outputDirectory>${robolectric.directory}</outputDirectory>
              <artifactItems>
                <artifactItem>
                  <groupId>org.robolectric</groupId>
                  <artifactId>android-all-instrumented</artifactId>
                  <version>${android.version}-i7</version>
                </artifactItem>
                <artifactItem>
                  <groupId>org.robolectric</groupId>
                  <artifactId>android-all-instrumented</artifactId>
                  <version>8.0.0_r4-robolectric-r1-i7</version>
                </artifactItem>
              </artifactItems>
            </configuration>
          </execution>
          <!-- For the POM of scripts/build-aar. An app chooses its own logging provider. -->
          <execution>
            <id>list-library-dependencies</id>
            <phase>package</phase>
            <goals>
              <goal>list</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <excludeGroupIds>org.gareplay,org.jspecify</excludeGroupIds>
              <excludeArtifactIds>slf4j-jdk14</excludeArtifactIds>
              <outputFile>${project.build.directory}/library-dependencies.txt</outputFile>
            </configuration>
          </execution>
          <!-- The inputs of scripts/build-aar and scripts/build-apk. -->
          <execution>
            <id>copy-app-libraries</id>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <stripVersion>true</stripVersion>
              <overWriteReleases>true</overWriteReleases>
              <outputDirectory>${project.build.directory}/apk/lib</outputDirectory>
            </configuration>
          </execution>
          <execution>
            <id>copy-apk-tools</id>
            <phase>package</phase>
            <goals>
              <goal>copy</goal>
            </goals>
            <configuration>
              <stripVersion>true</stripVersion>
              <outputDirectory>${project.build.directory}/apk</outputDirectory>
              <artifactItems>
                <artifactItem>
                  <groupId>com.android.tools</groupId>
                  <artifactId>r8</artifactId>
                  <version>8.5.35</version>
                </artifactItem>
                <artifactItem>
                  <groupId>org.robolectric</groupId>
                  <artifactId>android-all</artifactId>
                </artifactItem>
              </artifactItems>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <jvm>${project.basedir}/src/test/bin/java</jvm>
          <environmentVariables>
            <GAREPLAY_TEST_JAVA>${java.home}/bin/java</GAREPLAY_TEST_JAVA>
          </environmentVariables>
          <additionalClasspathElements>
            <additionalClasspathElement>${robolectric.directory}/monitor/classes.jar</additionalClasspathElement>
            <additionalClasspathElement>${robolectric.directory}/espresso-idling-resource/classes.jar</additionalClasspathElement>
          </additionalClasspathElements>
          <systemPropertyVariables>
            <robolectric.offline>true</robolectric.offline>
            <robolectric.dependency.dir>${robolectric.directory}</robolectric.dependency.dir>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
