package backup

var LostIn, MarksIn = lostIn, marksIn
