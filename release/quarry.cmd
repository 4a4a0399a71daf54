@echo off
rem The quarry command of a release, for Windows.
rem Java inherits these variables, and their names ignore case: "home" would move the profile.
setlocal
for %%h in ("%~dp0..") do set "quarry_home=%%~fh"
set "quarry_lib=%quarry_home%\lib"
set "quarry_jdk=%quarry_home%\runtime"
set "quarry_libraries=%quarry_lib%"
if exist "%quarry_lib%\find-jdk.cmd" call "%%quarry_lib%%\find-jdk.cmd"
if not defined quarry_jdk exit /b 2
rem These are meant for other programs. One that names a collector or a heap would stop this JVM.
set "JAVA_TOOL_OPTIONS="
set "JDK_JAVA_OPTIONS="
set "_JAVA_OPTIONS="
set "quarry_tuning=@%quarry_lib%\command.flags"
set "quarry_from=-cp"
set "quarry_class=quarry.cli.Quarry"
rem These run job code, and -jar also starts the agent that makes hash tables repeatable.
if "%~1"=="run" set "quarry_from=-jar"
if "%~1"=="replay" set "quarry_from=-jar"
if "%quarry_from%"=="-jar" set "quarry_class="
if "%quarry_from%"=="-jar" set "quarry_tuning=@%quarry_lib%\run.flags"
if "%~1"=="peer" set "quarry_tuning=@%quarry_lib%\peer.flags"
"%quarry_jdk%\bin\java.exe" "@%quarry_lib%\java.flags" "%quarry_tuning%" "-Djava.library.path=%quarry_libraries%" %QUARRY_JAVA_OPTS% %quarry_from% "%quarry_lib%\quarry.jar" %quarry_class% %*
exit /b %errorlevel%
