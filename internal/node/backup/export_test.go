package backup

var LostIn = lostIn
