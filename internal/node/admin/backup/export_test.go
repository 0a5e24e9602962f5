package backup

var LostIn = lostIn

var AwaitedIn = awaitedIn
