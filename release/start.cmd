@echo off
rem Opens this machine's page in a browser. The first time, that page asks for your invitation.
title Quarry Commons
if not exist "%~dp0bin\quarry.cmd" (
  echo Extract the whole archive first, and then open this file in the new folder.
  pause
  exit /b 1
)
echo Quarry Commons opens in your browser. This window closes by itself.
call "%~dp0bin\quarry.cmd" open
if errorlevel 1 pause
