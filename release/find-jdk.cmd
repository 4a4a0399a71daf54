@echo off
rem Called by the portable archive's command: sets quarry_jdk and quarry_libraries, or says how to get a JDK.
rem A later Java would be another runtime, and share no job with the grid.
set "quarry_jdk="
set "quarry_try=%JAVA_HOME%" & call :try
for %%j in (javac.exe) do set "quarry_try=%%~dp$PATH:j.." & call :try
for %%v in ("Eclipse Adoptium" Java Microsoft Zulu "Amazon Corretto" BellSoft) do (
  set "quarry_in=%ProgramFiles%\%%~v"
  call :search
)
set "quarry_in=%LOCALAPPDATA%\Programs\Eclipse Adoptium" & call :search
set "quarry_in=%USERPROFILE%\.jdks" & call :search
if not defined quarry_jdk echo This archive needs JDK 25. Install it from https://adoptium.net/temurin/releases/?version=25, or set JAVA_HOME to it. 1>&2
exit /b

:search
if not exist "%quarry_in%" exit /b
pushd "%quarry_in%"
for /d %%j in (*) do set "quarry_try=%%~fj" & call :try
popd
exit /b

:try
if defined quarry_jdk exit /b
if not exist "%quarry_try%\bin\javac.exe" exit /b
if not exist "%quarry_try%\release" exit /b
set "quarry_version=none"
set "quarry_libraries=%quarry_lib%\windows-x86_64"
for /f "usebackq tokens=1,2 delims==" %%a in ("%quarry_try%\release") do (
  if "%%a"=="JAVA_VERSION" set "quarry_version=%%~b."
  if "%%a"=="OS_ARCH" if "%%~b"=="aarch64" set "quarry_libraries=%quarry_lib%\windows-aarch64"
)
if "%quarry_version:~0,3%"=="25." set "quarry_jdk=%quarry_try%"
exit /b
